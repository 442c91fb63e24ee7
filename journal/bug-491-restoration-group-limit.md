# Bug 491: a restart dropped flows beyond 2,048 groups to one site

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** With 200 policies and 11 services at one site, 152 of 2,200 flows did not return.

**Cause.** The fix of bug 427 had a fixed limit.

**Fix.** The limit is 2,048, or four for each pair of a policy and a destination at that site if that is more. **Cost:** flows beyond it, which need over four sets of paths for every such pair at once, are still not restored.

**Test.** `TestFlowOfEachPolicyAndServiceIsRestored` fails without the fix.
