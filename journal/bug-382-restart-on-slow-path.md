# A restart of the peer failed a slow path

**Found by** a tester of the failover fixes (a model), on real processes. It was a regression of the fix for [slow paths](bug-16-late-failover.md#packets-in-flight).

**How it showed.** A restart of 0.07 s moved a flow within its dwell time off a clean path with a round trip of 1.5 s.

**Cause.** A restart loses the requests and the answers of a whole round trip, and the verdict counted them.

**Fix.** It counts only the requests since the restart was seen.

**Test.** `TestRestartOfPeerKeepsDwellingFlowOnSlowPath` failed without the fix.
