# A site that a policy cannot reach displaced the one that it can

**Found by** a tester of routing (a model), on real processes.

**How it showed.** With one site of a service drained, and the other answering only on a forbidden transport, new flows were `unreachable` and established ones stayed on a dead path.

**Cause.** `listServingSites`, `hasReplacementSite` and `searchServingSites` counted a site as reachable if any path to it was alive.

**Fix.** They count only the paths that the flow's policy permits. The first new flow waits up to 2 s for a permitted path to the better site.

**Test.** `TestWithdrawnSiteServesFlowsThatCannotReachAnother` failed without the fix for a standby, a drained and an unhealthy site.
