# Bug 635: a branch's restart sent a pair's flows back to its unhealthy master

**Found by** a tester of the fix of [bug 630](bug-630-renewed-health-report.md) (a model), on real processes. That fix caused it.

**How it showed.** A stream had left a master whose LAN port dropped everything. After the branch restarted, it returned there and stalled, in 6 of 6 runs with UDP.

**Cause.** The new process took every flow for one that the master had opened while unhealthy.

**Fix.** It does so only for a service with a `failover_delay` of 1 s or more, which marks separate sites, and only if the flow's record names no other site.

**Open: a TCP connection of a pair with such a delay.** Take a pair whose master's port is dead, and two separate sites of which one fails its check but reaches its host. After a restart the branch has the same bindings and reports in both.
Its first segment must go to the other site in the first case, and would reset the connection there in the second. Recording the site of each such connection could separate them if the disk survives, and was not tried.
The stall ends with the data center host's next packet.

**Test.** `TestIdleConnectionLeavesTheUnhealthyMasterOfAPair` failed without the fix, and has the expected failure. It loses the entry by silence instead of a restart. The script passes. No tester has seen the fix.

**With path groups.** A connection now remembers whether its site has carried it since that site was last seen healthy, and a restart keeps that. An unhealthy site with hosts of its own has 1.5 s to show it.
That ends the cases of a restart and of silence. One is left: the core learns a site's health only once a connection has a packet in its mirror, so the first such connection counts as carried until its next packet.
If that comes only after the failure, it stays. `TestConnectionThatWasIdleFromItsStartLeavesTheUnhealthyMasterOfAPair` has the expected failure. Reviewing every site that owns a mirror would end it, and was not tried.
