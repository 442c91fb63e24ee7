# Bug 524: a missing loopback address made an uplink of a transit LAN

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** The uplink's address was deleted for 5 s, and no site reached the LAN afterwards.

**Cause.** Without the address, the port was no loopback port, so the transit link was forgotten as a LAN. Its default route then made it an uplink for good.

**Fix.** While an uplink's address is missing, a former LAN stays one if it has the best route into the site. If that route is missing at the same time, the LAN still becomes an uplink, and readiness names it.

**Test.** `TestLANOfALoopbackPortOutlastsFaultsElsewhere` failed without the fix. The script passes. No tester has seen the fix.
