# Bug 632: while an uplink's address was missing, a flap of the LAN cut the site off

**Found by** a tester of the fix of [bug 533](bug-533-missing-address-transit.md) (a model).

**How it showed.** A LAN with a default route lost its route into the site, or its addresses, for 2 s. No packet reached the site until the other, dead uplink had its address again.

**Cause.** No uplink was released while an address was missing, because that uplink's interface could have leased an address of the site. That cannot apply to a former LAN that no port has used.

**Fix.** Such a LAN is released as soon as it leads to the site again.

**Tests.** `TestLANAddressFlapsWhileAnUplinksAddressIsMissing`, and the case "routes flap during it" of `TestTransitLinkOutlastsAMissingAddress`, failed without the fix. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
