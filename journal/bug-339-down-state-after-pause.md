# A `down` state from before a pause moved a flow

**Found by** a tester of routing (a model), on real processes.

**How it showed.** Just after a pause of 13 s, a flow left a path that had delivered all that time, for `path_failed`.

**Cause.** A long stall revoked `failed`, but kept `down`. The first answer on a faster path then moved the flow, before the new test of its own could end.

**Fix.** After a long stall, a path with flows that was down is `unknown` until its new test ends. If it is still dead, its flows leave that test's time later.

**Test.** `TestDownStateFromBeforePauseMovesNoFlow` failed without the fix.
