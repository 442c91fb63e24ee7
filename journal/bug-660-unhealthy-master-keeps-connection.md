# Bug 660: a connection stayed at a pair's unhealthy master again

**Found by** a tester of the recent fixes (a model), on real processes. The fix of [bug 630](bug-630-renewed-health-report.md) caused it.

**How it showed.** A connection that the data center had opened stalled at a master with a dead LAN port: after 70 s of silence, after a restart of the branch, or if the master's check had failed once before.

**Cause.** The first two create a new entry, which is [bug 635](bug-635-restart-returns-to-unhealthy-master.md). In the third, the mark of the earlier failure remained.

**Fix.** A service with a `failover_delay` below 1 s sets no such mark. With a longer delay all three remain, as the open part of bug 635.

**Test.** The pair's case of `TestRenewedHealthReportKeepsAFlowThatAnUnhealthyOwnerOpened` failed without the fix. No tester has seen the fix.
