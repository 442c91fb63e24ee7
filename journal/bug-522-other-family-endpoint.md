# Bug 522: an IPv6 endpoint made an uplink of an IPv4 port's LAN

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** With an IPv4 uplink on a loopback address and an IPv6 default route through the LAN, no site reached that LAN.

**Cause.** The routes to all endpoints of a network counted, also those that the port cannot send to.

**Fix.** Only endpoints of the port's address family count.

**Test.** `TestEndpointOfTheOtherFamilyMakesNoUplink` failed without the fix. The script passes. No tester has seen the fix.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
