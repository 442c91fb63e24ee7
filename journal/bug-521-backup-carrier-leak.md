# Bug 521: the backup carrier of a loopback port got cleartext

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** A second carrier with a default route and a route for another site's prefix received 10 of 10 datagrams unencrypted.

**Cause.** Its backup route for the site's own prefix made it a LAN. And with the address on a dummy interface, default routes made no uplinks at all.

**Fix.** Only the best route of a prefix shows a LAN, and every kind of loopback port counts default routes.

**Tests.** `TestBackupCarrierOfALoopbackPortIsAnUplink` failed without the fix. So did `TestNoCleartextThroughTheBackupCarrierOfAPortOnALoopbackAddress`, with about 50 real packets of each IP version.
The script passes. The cost is [bug 532](bug-532-second-transit-link.md).

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
