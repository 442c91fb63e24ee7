# Bug 401: with a wildcard port, a short loss of the carrier's route cuts the site off (open)

**Found by** a tester of the fix of [bug 400](bug-400-uplink-counted-as-a-lan.md) (a model), in 2 of 2 runs.

**How it showed.** An uplink had a wildcard `listen` and no `interface`, and the LAN a backup default route. After the carrier's default route was gone for 4 s, the site stayed cut off.

**Cause.** The LAN's route was the preferred one meanwhile, so the LAN became an uplink, and it stays one while it has that route. This is the open case of [bug 394](bug-394-lan-counted-as-an-uplink.md).

**Open; no fix was tried.** The fix of bug 400 stays, because that leak was worse. Before both fixes, the same routes cut the site off without any loss of the carrier's.

**Test.** `TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort` has the expected failure.
