# Bug 71: service drains and health checks needed a measured alternative

**Found by.** A tester of the routing core (a model), on real processes of release 0.2. A tester of the operator's tools found it too.

**How it showed.** From a branch on cellular, or one that had just started, every new flow went to the drained site. Established flows stayed at an unhealthy one.

**Cause.** A site that nothing probed counted as unreachable, and a withdrawal started no search.

**Fix.** A withdrawal starts a search for the other sites, and a new flow waits up to 2 s for it. That wait is the cost if they are all dead. Later flows do not repeat it, nor do flows wait for a site that has just fallen silent.

**Test.** `TestWithdrawalCountsAtABranchOnCellular` and `TestFirstFlowWaitsForTheSiteThatIsNotDrained` failed without the fix. `TestOnlyTheFirstFlowsWaitForADeadSite` bounds the cost. The three scripts now pass.
