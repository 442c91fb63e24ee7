# Bug 78: a crash changed a path or a service site

**Found by.** The project's own documents stated it.

**How it showed.** Three kinds of crash could undo a move within the dwell time. After a restart, a UDP or Flow API tuple went to another site if its own was silent for 1 s.

**Cause.** Moves could take effect before anything durable knew of them. A restarted gateway cannot tell an old tuple from a new one until each site has answered.

**Fix.** Commit 5ccd30b stores every offer before its commit; otherwise a flow returns on the paths that its peer uses (see bug 91).

**Failed attempt.** In e0ba213, a tuple that may be old waited for `failover_delay`, up to 4 s. New flows look the same, so they waited too,
and 12 of 53 random seeds violated `availability`. That wait was reverted.

**Still open:** the UDP or Flow API tuple. Only a durable record of every flow could tell old from new, which was not tried.

**Test.** `TestRestartKeepsUDPTupleAtItsSilentSite` is the expected failure. The tests of the crashes, in `flow/crash_test.go`, were not run without their fix.
