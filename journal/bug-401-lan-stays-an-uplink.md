# Bug 401: with a wildcard port, a short loss of the carrier's route cut the site off

**Found by** a tester of the fix of [bug 400](bug-400-uplink-counted-as-a-lan.md) (a model), in 2 of 2 runs.

**How it showed.** An uplink had a wildcard `listen` and no `interface`, and the LAN a backup default route. After the carrier's default route was gone for 4 s, the site stayed cut off.

**Cause.** The LAN's route was the preferred one meanwhile, so the LAN became an uplink, and it stayed one while it has that route. This was the second case of [bug 394](bug-394-lan-counted-as-an-uplink.md).

**Fix.** The guard file keeps such an interface among the LANs, also while it has no address, so it is released when the port takes another route.
During the outage it has the restrictions of both roles, and readiness asks for `interface`.

**Cost.** During the outage the LAN is cut off even if another uplink works, as before.

**Test.** `TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort` failed without the fix. Its expected failure demanded that the LAN stay a LAN during the outage,
which is the guess that bug 400 disproved. It now demands the refusal, no exemption, and the release. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
