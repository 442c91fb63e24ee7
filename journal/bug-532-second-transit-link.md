# Bug 532: a loopback port's second transit link becomes an uplink

**Found by** a tester of the fix of [bug 521](bug-521-backup-carrier-leak.md) (a model), which caused it.

**How it showed.** Links to the site's routers had default routes with worse metrics than the carrier's. One that was the second next hop of a multipath route stayed an uplink after that next hop was missing for some seconds.
One with a backup route for the site, or with a summary, delivered 0 of 10 datagrams.

**Cause.** Only the first next hop of the best route was recorded as a LAN.

**Fix.** Every next hop of that route is.

**Test.** `TestMultipathTransitLinkOutlastsItsNextHop` failed without the fix. The script's case `multipath` passes.

## Given up: a link that has had only a backup route or a summary

**Proof.** In one execution an interface has a default route with a high metric, and a backup route for the site that becomes the best when the LAN fails. It leads to a second router of the site, and must get its packets.
In the other it leads to the backup carrier of bug 521, and must get none. The addresses and routes are the same. So are those of a router's summary, and of a carrier's summary while the LAN is down.
The drop is chosen. Readiness names `forwarder.cleartext_routes`, and an entry there permits the link.

## Closed

The setting `lan` [replaced the inference](declared-guard.md). `TestOnlyTheSettingDecidesTheRoleBesideALoopbackPort` has both executions.
