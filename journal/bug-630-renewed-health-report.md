# Bug 630: an unhealthy site's connections were reset by an unrelated change

**Found by** a tester of the fix of [bug 540](bug-540-unhealthy-owner.md) (a model), on real processes. That fix caused it.

**How it showed.** A host opened a connection while its site's health check failed. A drain of another service there, or a restart of its gateway, made the branch send it to the other site, which reset it.
So did a restart of the branch, in 3 of 4 runs.

**Cause.** The first two renew the time of the site's report, so the connection then seemed older than the failure. After the third, a flow whose first packet was local counted as older.

**Fix.** The flow's entry records that the site has carried it while unhealthy, and stays there from then on. An entry's age counts from its creation, by either end, except in a pair ([bug 635](bug-635-restart-returns-to-unhealthy-master.md)).

**Cost.** Such a flow also ignores that site's later failed checks, as all flows did before bug 540. It still leaves a site that is unreachable or has no route, and follows its host's next packet through another.

**Test.** `TestRenewedHealthReportKeepsAFlowThatAnUnhealthyOwnerOpened` and `TestResumedFlowStaysAtASeparateSiteThatWasAlreadyUnhealthy` failed without the fix. The script passes.
