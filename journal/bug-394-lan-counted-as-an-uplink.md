# Bug 394: with a wildcard port, a default route through the LAN made the LAN an uplink

**Found by** a tester of host routing (a model).

**How it showed.** An uplink had only `listen: 0.0.0.0:7470`. After a backup default route through the LAN, no packet of the mesh reached the LAN, and 20 of 20 of the gateway's own packets for a hub's default route left unencrypted.

**Cause.** For such a port, every interface with a default route counted as an uplink.

**Fix.** One with an address of the site does not count, if it has never been an uplink and each such port has another interface. Both conditions keep a carrier from passing for the LAN by a lease.
A LAN that already counts as an uplink stays one until that route is gone, or the guard file is deleted.

**Test.** `TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort` failed without the fix. The script passes.

## Open: the LAN's default route is the preferred one

Since [bug 400](bug-400-uplink-counted-as-a-lan.md), the LAN counts as an uplink once its default route is the best, as when the carrier's is gone. The same test has the expected failure.
