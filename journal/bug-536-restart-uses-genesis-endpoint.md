# Bug 536: after an edit of an endpoint, a restart cut off a transit LAN

**Found by** a tester of the forwarder (a model).

**How it showed.** An uplink without an `interface` was renumbered, and the link to the site's router had a default route. After a restart no datagram reached the LAN.

**Cause.** The first pass uses the genesis file's endpoints, so the old address counted as missing, with the result of [bug 533](bug-533-missing-address-transit.md).

**Fix.** That of bug 533.

**Test.** `TestTransitLinkOutlastsARestartWithAnOldEndpoint` failed without the fix. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
