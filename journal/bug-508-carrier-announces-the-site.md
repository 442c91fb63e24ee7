# Bug 508: with a loopback endpoint, a carrier that announced the site's prefix passed for a LAN

**Found by** a tester of the fix of [bug 502](bug-502-transit-lan-as-an-uplink.md) (a model), which caused it.

**How it showed.** That carrier's routes for other sites took their packets unencrypted.

**Cause.** A route into the site's prefixes was taken as proof of a LAN.

**Fix.** The answer of [bug 394](bug-394-lan-counted-as-an-uplink.md). Every interface by which the port reaches a peer is an uplink. If it also leads to the site, it has the restrictions of both roles, and readiness names it.
A former LAN that only a default route made an uplink is released when the carrier's routes return.

**Cost.** Such a LAN is cut off while the carrier's routes are missing. If they were missing at the first start, or the LAN has a summary that covers an endpoint, it needs `forwarder.cleartext_routes`.

**Test.** `TestInterfacesOfAPortOnALoopbackAddress` failed without the fix. So did the case "routes for both sites" of `TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress`,
with real packets of each IP version. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
