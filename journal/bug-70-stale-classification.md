# Bug 70: a pending flow kept the policy of an old version

**Found by.** A tester of the routing core (a model), on real processes of release 0.2.

**How it showed.** 16 of 16 flows that were requested during a catch-up ran under `default`, on a transport that their real policy forbids.

**Cause.** The policy and the destination were resolved at the request, and reused at the decision.

**Fix.** A request carries a classifier, which the table calls again under each later version. A reopened tuple takes the policy of its restored flow. While a gateway catches up, an unknown name or prefix is `unavailable` instead of `not_found`.

**Test.** `TestPendingFlowIsClassifiedByTheVersionThatPlacesIt` and `TestReopenedFlowKeepsItsRestoredPolicy` failed without the fix. The script now passes.
