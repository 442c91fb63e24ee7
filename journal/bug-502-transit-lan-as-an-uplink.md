# Bug 502: with a port on a /32 or loopback address, the LAN became an uplink for good

**Found by** a tester of the fix of [bug 434](bug-434-loopback-endpoint.md) (a model), which caused two of its three cases.

**How it showed.** The gateway had a default route to the site's router. After the carrier's route was gone for 2 s, or at once on a point-to-point link, no decrypted packet reached the LAN.

**Cause.** The route to the peers' endpoints was then the default route, and a transit link has no address of the site. A port on `lo` also counted as a wildcard port that lacked an uplink.

**Fix.** A first fix took every interface with a route into the site for a LAN, which caused [bug 508](bug-508-carrier-announces-the-site.md) and was replaced by its fix.
An address on an interface with routes, such as a point-to-point link, is no loopback address.

**Cost.** The LAN still gets no decrypted packet while the carrier's routes are missing, and readiness reports that. It now ends by itself.

**Test.** The cases without announcements of `TestInterfacesOfAPortOnALoopbackAddress`. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
