# Bug 533: a missing address of an ordinary uplink made an uplink of a transit LAN

**Found by** a tester of the forwarder (a model).

**How it showed.** An uplink without an `interface` lost its address for 2 s, and the link to the site's router had a default route. No datagram reached the LAN afterwards.
The same followed a boot at which a loopback address and the LAN's routes came late, which was the remainder of [bug 524](bug-524-missing-loopback-address.md).

**Cause.** While an address is missing, every interface with a default route counts as an uplink, except a former LAN. A transit link was recorded as one only beside a loopback port.

**Fix.** It is recorded beside any port that is bound to an address, unless the gateway also has a wildcard port. It is remembered until a port uses it.
While the address is missing no new transit link is recorded, and the rule of [bug 531](bug-531-carrier-stays-a-lan.md) applies to the former ones.

**Cost.** A carrier that is moved to a former LAN's interface, and announces the site's prefix, counts as an uplink only once that interface has the uplink's address.

**Tests.** `TestTransitLinkOutlastsAMissingAddress` failed without the fix. `TestCarrierOfAMissingAddressIsAnUplink` checks that carriers still count. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
