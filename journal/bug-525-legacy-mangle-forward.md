# Bug 525: a drop in the FORWARD chain of the legacy mangle table left the gateway ready

**Found by** a tester of the fix of [bug 392](bug-392-selective-firewall.md) (a model), which caused it. The tester left it as a lead.

**Cause.** At that hook the gateway read only the table `filter`.

**Fix.** It reads `mangle` too.

**Test.** `TestLegacyDropInTheForwardChainOfMangleIsClassified` failed without the fix. In the tester's script it is now reported.

## A rule that names the LAN

That script also showed a ready gateway after `-A FORWARD -i LAN -j DROP`, and after a REJECT that spares only another interface.

**Cause.** The gateway supposed that any other interface might still send.

**Fix.** It follows the rules for each interface with a route into the site, and for each with an address in such an interface's subnet, as a VRRP address has.
It reports the firewall if none of them can pass a packet. A site with a default route of its own keeps the old assumption, because the Internet's packets can use any interface.

**Cost.** Suppose that the site's packets arrive by an interface that is none of those, and that the rules accept only that one. Three dropped packets without a passed one then cause a false report, until a packet passes or for 30 s.

**Tests.** `TestLegacyDropOfTheOnlyLANInterfaceIsClassified` was the expected failure. `TestReadinessNamesALegacyFirewallThatBlocksTheLAN`, with real packets, failed without the fix.
