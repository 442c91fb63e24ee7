# Bug 38: a site stayed cut off on a vacant uplink index

**Found by** a tester of replication (a model) and a tester who followed up leads (a model).

**Symptom.** A site whose working uplink was removed did not return after the revert or a rollback. Nor did one that lost its disk after its uplink had been replaced.

**Cause.** Peers reject an uplink index that is vacant in their version. A restored uplink got a new index, and a genesis file knows only the old ones.

**Fix.** From feature level 4 a vacant index keeps its name (snapshot extension 6), and that name gets it back. Below level 4, `--confirm-within` is refused for a removal.
A gateway that reaches no peer for 4 s offers each link that only its settings name at all of its unused indexes, for gossip alone, and asks the hubs for their version. That needs no change in the peers.

Accepting gossip on vacant indexes was rejected unbuilt: the site would then receive the removal of its only working uplink, and never the revert.

**Open.** A new genesis file is still needed after a manual removal and restoration below level 4, whose rules must not change, and for a site whose settings do not name the new link
(nothing tells it what to bind) or whose old version uses all four indexes.

**Test.** `TestRestoredUplinkGetsItsIndexBackFromLevel4`, `TestUnconfirmedRemovalOfAnUplinkNeedsLevel4` and `TestSiteCatchesUpAlthoughEveryUplinkOfItsGenesisFileWasReplaced` failed without the fix. Both scripts pass.
`TestSiteReturnsAfterItsUplinkIsRestored` has level 3 as an expected failure.
