# Bug 217: a removed prefix within a hub's cleartext route left by its uplink

**Found by** a tester of host routing (a model).

**How it showed.** A hub's summary was listed in `cleartext_routes`. After an edit removed a site's prefix within it, 20 of 20 packets for that prefix left the hub unencrypted, without a release.

**Cause.** Those addresses then belong to the hub's summary, so the prefix is not listed as removed.

**Fix.** None: it was judged to be intended. The packets still cross the mesh encrypted, the hazard says that they go to the hub, and the hub's settings permit that uplink for those addresses. It is how a site moves back to MPLS.

**Test.** None.
