# Bug 590: a loopback port's backup carrier without a default route got cleartext

**Found by** a developer (a model), by reading the fix of [bug 521](bug-521-backup-carrier-leak.md).

**How it showed.** A second private line had the route to the peers with a higher metric. Its route for another site took about 50 packets of each IP version in 0.3 s, unencrypted.

**Cause.** Only the best route to each endpoint made an uplink.

**Fix.** Another route for the same prefix does too, unless it uses a LAN. A carrier with no such route and no default route in the main table is still found only when it takes over.

**Tests.** The case "route to the peers" of `TestNoCleartextThroughTheBackupCarrierOfAPortOnALoopbackAddress` failed without the fix. `TestBackupRouteToThePeersMakesNoUplinkOfALAN` covers the exception.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
