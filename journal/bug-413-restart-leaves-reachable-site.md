# Bug 413: after a restart, a tuple left a site that a relay reached

**Found by** a tester of the routing core (a model), on real processes.

**How it showed.** The direct paths to a service's site failed during the owner's restart. An open of the flow's tuple waited for `failover_delay`, and went to another site.

**Cause.** That of bug 412: the owner asked the site only on live paths, and searched for no other.

**Fix.** Each site that an open or a restoration waits for joins that bug's search.

**Test.** `TestReopenedTupleKeepsASiteThatOnlyCellularReaches` fails without the fix.
