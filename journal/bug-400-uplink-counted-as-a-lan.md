# Bug 400: with a wildcard port, an uplink with an address of the site passed for a LAN

**Found by** a tester of the fix of [bug 394](bug-394-lan-counted-as-an-uplink.md) (a model), which caused it.

**How it showed.** If another interface had a backup default route, 20 of 20 decrypted packets reached the carrier.

**Cause.** That other interface was taken for the port's uplink.

**Fix.** The interface of the preferred default route in the port's IP version is always an uplink. That reopened a case of bug 394.

**Test.** `TestPreferredDefaultRouteMakesAnUplinkOfAWildcardPortWhateverItsAddress` failed without the fix.
So does `TestNoCleartextThroughAWildcardPortsUplinkWithAnAddressOfTheSite`, with real IPv4 and IPv6 packets.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
