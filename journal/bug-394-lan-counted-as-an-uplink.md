# Bug 394: with a wildcard port, a default route through the LAN made the LAN an uplink

**Found by** a tester of host routing (a model).

**How it showed.** An uplink had only `listen: 0.0.0.0:7470`. After a backup default route through the LAN, no packet of the mesh reached the LAN, and 20 of 20 of the gateway's own packets for a hub's default route left unencrypted.

**Cause.** For such a port, every interface with a default route counted as an uplink.

**Fix.** One with an address of the site does not count, if it has never been an uplink and each such port has another interface. Both conditions keep a carrier from passing for the LAN by a lease.

**Test.** `TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort` failed without the fix. The script passes.

## The LAN's default route is the preferred one

Since [bug 400](bug-400-uplink-counted-as-a-lan.md), the LAN counted as an uplink once its default route was the best, as when the carrier's is gone.
That host is the same as one whose carrier has leased an address of the site, so every guess leaks for one of the two.

**Fix.** Such an interface gets the restrictions of both roles. No decrypted packet leaves by it, and its address exempts no packet of the host.
Only packets to its subnet pass, so DHCP and an operator on the LAN still work. The gateway is not ready and asks for `interface`.
A former LAN is released when the port takes another route ([bug 401](bug-401-lan-stays-an-uplink.md)). One that was preferred from the first start stays refused until the setting is made.

**Cost.** A gateway of a5dadaf with a wildcard port, whose uplink has an address within the site's prefixes, is not ready after the upgrade until it names the interface.
Under a hub's default route, its own DNS and SSH then use the mesh. Refusing every wildcard port at start would have stopped unambiguous hosts too.

**Tests.** `TestNoCleartextWhileAWildcardPortTakesTheLANsDefaultRoute` (real IPv4 and IPv6 packets) and `TestNamingTheInterfaceReleasesALANThatWasPreferredAtTheFirstStart` failed without the fix.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
