# Bug 38: a site stayed cut off on a vacant uplink index

**Found by** a tester of replication (a model) and a tester who followed up leads (a model).

**Symptom.** A site whose working uplink was removed did not return after the revert or a rollback. Nor did one that lost its disk after its uplink had been replaced.

**Cause.** Peers reject an uplink index that is vacant in their version. A restored uplink got a new index, and a genesis file knows only the old ones.

**Fix.** From feature level 4 a vacant index keeps its name (snapshot extension 6), and that name gets it back. Below level 4, `--confirm-within` is refused for a removal.
A gateway that reaches no peer for 4 s offers each link that only its settings name at all of its unused indexes, for gossip alone, and asks the hubs for their version. That needs no change in the peers.

Accepting gossip on vacant indexes was rejected unbuilt: the site would then receive the removal of its only working uplink, and never the revert.

**The remaining cases** needed no change of the rules for edits either, only a wider trial:

| Case | The trial also |
|---|---|
| A manual removal and restoration below level 4 | Offers the site's own links at the unused indexes |
| A lost disk, and settings that name no new link | Binds the wildcard address, so the host's routes select the link |
| A version that uses all four indexes | Takes those of absent uplinks, and with lost data in every fourth round that of one bound uplink |

**Cost.** A gateway with lost data and no peer sends handshakes to its hubs on whatever link its routes select. A bound uplink is unusable while its index is borrowed, which can delay the end of an outage by 5 s.
So that starts after 10 minutes, or at once if there is no other index. A gateway with intact data at level 4 does none of this. A link that neither the settings nor a route names cannot be found.

**Given up.** Below level 4, a site that has used all four indexes can get its restored uplink at the index of another removed one, which it still has bound.
Borrowing that index with intact data was tried (6309ba8), and taken back because it [refused flows of healthy sites](bug-373-trial-takes-uplink.md): an idle branch whose hubs are dead has no peer either.
That is inherent: such a branch and the cut-off site both hear nobody on any uplink, and only an index that one of its bound uplinks has can reach the hubs.
In the first the uplink must receive a peer's first packet at any moment, and in the second it must give up its index.
Expected failure: `TestTrialOffersIndexOfRestoredUplinkAmongFourBoundOnes`.

**Tests.** `TestRestoredUplinkGetsItsIndexBackFromLevel4`, `TestUnconfirmedRemovalOfAnUplinkNeedsLevel4` and `TestSiteCatchesUpAlthoughEveryUplinkOfItsGenesisFileWasReplaced` failed without the fix. Both scripts pass.
`TestSiteReturnsAfterItsUplinkIsRestoredAtLevel3` and the three cases of `TestSiteWithLostDataFindsItsNewUplink` fail without the wider trial. `TestTrialRoundsCoverEveryCombinationAtEveryIndex` covers the order of the rounds.
