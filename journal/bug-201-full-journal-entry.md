# Bug 201: a drain never finished towards a peer of the previous release

**Found by.** A tester (a model), on real processes, in code that had not been released.

**How it showed.** 1,643 of 4,001 flows stayed on the drained uplink.

**Cause.** Beyond 1,024 flows, the journal holds one offer per policy and path, and refuses others until the entry is deleted. Each refused attempt renewed the entry, and so did each new flow.

**Fix.** Neither renews it now.

**Test.** `TestFullJournalEntryDelaysMovesToALegacyPeerOnlyBriefly` failed without the fix. The script now passes.
