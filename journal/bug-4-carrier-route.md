# Bug 4: a carrier's route overrode a remote prefix

**Found by** a tester of the forwarder (a model).

**How it showed.** Packets left unencrypted after an uplink's address changed, during a restart, through a carrier's route within a LAN route, and when a LAN route was withdrawn.

**Cause.** The guard trusted which interfaces looked like uplinks at that moment, and its rules accepted any longer route.

**Fix.** The [packet filter](guard-filter.md) had closed those four cases. Two more of the kind remained: a wildcard port's interface that loses its default route,
and an uplink that an edit removes (136 and 152 packets). Now an uplink stays one until it has an address of the site.
The cost: turning a former uplink into a management interface within a remote prefix needs a deletion of the guard file.
Packets for a carrier's route within a LAN route are dropped, not delivered.

**Test.** `TestNoCleartextThroughAFormerUplink` failed in those two cases without the fix, and leaked on a5dadaf after the address change. `TestNoCleartextThroughACarrierRouteBesideALANRoute` fails on a5dadaf. Both scripts pass.
