# Bug 64: a site's own prefix lost its LAN route

**Found by** testers of the forwarder and of the transport (models).

**How it showed.** A hub's summary between a site's prefix and its shorter LAN route cut the prefix off, while ready. So did a LAN default route with an IPv6 router, and one with `onlink` failed to install.

**Cause.** The rule for the prefix found Pathmesh's own route to the device in the main table. The route parser knew neither `RTA_VIA`, nor `onlink`, nor next hop objects.

**Fix.** The device has an interface group, which those rules suppress, and the hidden LAN route is copied to table 7473. Raising the rule's minimum length was considered, and
would not help where another local prefix contains the summary. All three kinds of next hop are parsed and installed.

**Test.** All seven cases of `TestOwnPrefixFollowsItsLANRoute`, and `TestOwnPrefixWithinAHubsSummaryIsDelivered`, failed without the fix. Both scripts pass.
