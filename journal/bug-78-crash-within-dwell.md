# Bug 78: a crash changed a path or a service site

**Found by.** The project's own documents stated it.

**How it showed.** Three kinds of crash could undo a move within the dwell time. After a restart, a UDP or Flow API tuple went to another site if its own was silent for 1 s.

**Cause.** Moves could take effect before anything durable knew of them. A restarted gateway cannot tell an old tuple from a new one until each site has answered.

**Fix.** Commit 5ccd30b stores every offer before its commit; otherwise a flow returns on the paths that its peer uses (see bug 91). A tuple that may be old now waits for `failover_delay`, up to 4 s. The cost: if a site is dead, the first such flows after a start wait 3 s instead of 1 s.

**Still open:** a `failover_delay` above 4 s. A new tuple looks the same, and its open must end within seconds. Only a durable record of every flow could tell them apart, which was not tried.

**Test.** `TestRestartKeepsUDPTupleAtItsSilentSite` failed without the fix. `TestRestartKeepsUDPTupleForALongFailoverDelay` is the expected failure. The tests of the crashes, in `flow/crash_test.go`, were not run without their fix.
