# Bug 540: connections that a data center opened stayed at its unhealthy gateway

**Found by** a tester of flows (a model), on real processes.

**How it showed.** The LAN port of a pair's master dropped everything and kept its carrier, so its health check failed. A branch's stream on a connection that the data center had opened delivered nothing for 200 s.

**Cause.** The replies left an owner that was unroutable or silent ([bug 60](bug-60-lost-owner.md)), but not one that was unhealthy.

**Fix.** They leave it by the rule of owned flows: another site has answered since, and is healthy. A flow that the owner opens or resumes while it is unhealthy stays there.
Its packets show that the owner reaches the host, and between separate sites a move would keep that host from connecting at all.

**Cost.** Between separate sites, a failed health check now also resets the connections that the site had opened before. A flow that was opened under 1.5 s before the report counts as opened after it,
so a port that fails within that time, which needs a check interval below 0.75 s, still stalls it until its host sends.

**Test.** `TestRepliesLeaveAnUnhealthyOwnerUnlessItStillCarriesTheFlow` fails without the fix. `TestUnhealthyOwnerIsReplacedOnlyByAHealthySite` checks the rule. In the tester's script, both connections continue after 6.3 s.
