# Bug 650: flows wait `failover_delay` for a site that their service has lost

**Found by** a reviewer (a model) of [records of real processes](record-and-check.md). In seed 2705, two flows stayed at a removed site that was cut off, under a delay of 15 s.

**How it showed.** A service has `failover_delay=10m`, and one of its sites dies. The operator removes that site from the service, and its flows stay there for the rest of the 10 minutes.

**Cause.** Only the plan for a path that delivers read the removal. `planSiteChange`, which plans for a silent site, always waited for the delay.

**Fix.** It does not wait for a removed site: the flows would leave it even if it returned. The dwell time applies as before, so such a flow needs its path's failure.
That needs the fix of [bug 651](bug-651-no-search-for-a-removed-site.md), which it would otherwise extend to every failover at a removed site.

**Not changed.** The delay still applies to a site that reported `unhealthy` and then fell silent, because it may have recovered. It also applies to a flow
whose removed site falls silent between returning it to a restarted owner and its restoration.

**Test.** All ten cases of `TestFlowsLeaveASilentSiteThatAnEditRemovesFromTheirService` fail without the fix. On real processes, 0 of 4 flows had moved 15 s after the edit.
With the fix all 4 moved within 0.1 s, and the 4 of an unedited service stayed.
