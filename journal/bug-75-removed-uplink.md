# Bug 75: flows stayed on a removed or replaced uplink

**Found by.** A tester of the routing core (a model), on real processes of release 0.2. A tester of leads found the reuse.

**How it showed.** A restored flow with a second path stayed on a removed uplink. When one edit replaced one of four uplinks, its flows were on the new one for 30 s, on a forbidden transport.

**Cause.** A path without a monitor skipped the review of pairs. Paths name uplinks by index, and the edit reused the index.

**Fix.** Commit 5ccd30b had fixed the first. A path in use whose uplink changes name and carrier now counts as removed for 3 s, so its flows fail over. No flow can take it in that time.

**Test.** `TestFlowLeavesAnUplinkWhoseIndexIsReused`. It failed without the fix. The first fault has only its script. Both scripts now pass.

## Open, not tried: until the move commits

In one of five later runs, the script saw the flow on the new uplink for under 0.2 s. The index names that uplink from the edit until the failover commits.
Whether packets left by it was not measured. The same test has the expected failure.
