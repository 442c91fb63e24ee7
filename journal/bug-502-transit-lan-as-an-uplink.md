# Bug 502: with a port on a /32 or loopback address, the LAN became an uplink for good

**Found by** a tester of the fix of [bug 434](bug-434-loopback-endpoint.md) (a model), which caused two of its three cases.

**How it showed.** The gateway had a default route to the site's router. After the carrier's route was gone for 2 s, or at once on a point-to-point link, no decrypted packet reached the LAN.

**Cause.** The route to the peers' endpoints was then the default route, and a transit link has no address of the site. A port on `lo` also counted as a wildcard port that lacked an uplink.

**Fix.** An interface with a route into the site's prefixes is a LAN. For a /32, a default route makes no uplink; it only keeps that interface's routes from overriding a remote prefix, while it lasts.

**Test.** `TestDefaultRouteMakesNoLANAnUplinkOfAPortOnALoopbackAddress` failed without the fix. The scripts of both bugs pass.
