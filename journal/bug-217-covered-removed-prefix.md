# Bug 217: a removed prefix within a hub's cleartext route left by its uplink

**Found by** a tester of host routing (a model).

**How it showed.** A hub's summary was listed in `cleartext_routes`. After an edit removed a site's prefix within it, 20 of 20 packets for that prefix left the hub unencrypted, without a release.

**Cause.** Those addresses then belong to the hub's summary, so the prefix was not listed as removed. That was first judged to be intended, but the promise has no such exception.

**Fix.** Feature level 4 lists such a prefix, unless its own site or service widened it. Other sites still send its packets to the hub. A hub whose `cleartext_routes` overlap it
guards it like any removed prefix. Below level 4 each gateway remembers it in its guard file, and the raise takes it from the history.

**Cost.** Moving a site back to a private line needs `prefix release`. So does a one-armed gateway that gets a shorter prefix around one that an earlier edit removed.

**Tests.** `TestRemovedPrefixWithinACleartextRouteStaysGuardedUntilReleased` (IPv4 and IPv6) failed without the fix. `TestAbsorbedPrefixTakesNoCleartextRouteBelowTheFourthFeatureLevel`
and `TestRaiseListsOnlyTheAbsorbedPrefixesOfOtherOwners` cover an older mesh. The script passes.
