# Bug 496: closes after a boot filled the log, and slowed every start

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** After a reboot and 1,500,000 closes, with all sites healthy, each restart took 3.3 s and up to 500 MB.

**Cause.** After a reboot, every closed tuple of a service was recorded for 10 minutes (bug 383), although no earlier flow could have it.

**Fix.** The summary and the log list all earlier tuples, so only those are recorded. After a lost disk, all are, but only until the service's sites have answered.
A start after a lost disk, a silent site and that many closes is still slow.

**Test.** `TestClosedTupleIsNotRecordedUnlessAnEarlierFlowMayReturn` fails without the fix.
