# Bug 335: a flow at a withdrawn site ignored drains, policies and breaches

**Found by** a tester of the routing core (a model), on real processes. It stayed on its path for as long as no other site of its service answered.

**Cause.** `planDeparture` returned after `planWithdrawal`, even if that had no target.

**Fix.** It then goes on to the review, if the path is drained, forbidden or in breach. **Cost:** that move starts a dwell time, which can delay the change of site.

**Test.** All three cases of `TestFlowAtAWithdrawnSiteLeavesItsPathWhileNoOtherSiteAnswers` failed without the fix.
