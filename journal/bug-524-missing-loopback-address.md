# Bug 524: a missing loopback address made an uplink of a transit LAN

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** The uplink's address was deleted for 5 s, and no site reached the LAN afterwards.

**Cause.** Without the address, the port was no loopback port, so the transit link was forgotten as a LAN. Its default route then made it an uplink for good.
Nor were the routes to the peers read meanwhile, so an interface that began to lead to them could take another site's packets.

**Fix.** The guard file lists the loopback ports' addresses, and such a port stays one while its address is missing.
A first fix kept a former LAN only if it had the best route into the site, which failed when that route was missing too.

**Cost.** One optional field in the guard file, which older releases ignore. If the carrier's routes are missing too, a LAN with the best default route is cut off until they are back.

**Tests.** The two cases of `TestLANOfALoopbackPortOutlastsFaultsElsewhere` without the LAN's route, and `TestFormerLANThatLeadsToPeersIsAnUplinkWhileTheLoopbackAddressIsMissing`, failed with only the first fix.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
