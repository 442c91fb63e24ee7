# Each path that recovered restarted the wait for a preferred default path

**Found by** a developer (a model), in simulated `random` seed 510130, after the fix of [bug 240](bug-240-default-order.md) had made it likelier.

**How it showed.** New flows waited 3.6 s for a decision, although a path had answered after 1.4 s.

**Cause.** The wait counted from the recovery of the best path so far. The tunnels to a site that has returned recover one after another, and each better one began it again.

**Fix.** It counts from the earliest recovery among the paths that are ready. That ended two of the seed's three violations. The third, of a flow to another site, was not traced.

**Test.** `TestEachRecoveryDoesNotRestartWaitForPreferredDefaultPath` failed without the fix.

**A related case** (random seed 710244). On a round trip of 2.45 s, a flow waited for a preferred path until the only round trip had expired, and was then refused. A flow that is older than 2.9 s now takes
a path in the last 50 ms in which it is ready. `TestLateFlowDoesNotWaitUntilItsOnlyRoundTripHasExpired` failed without that.
