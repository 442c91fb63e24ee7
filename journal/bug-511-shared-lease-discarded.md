# Bug 511: a stream's lease was discarded once its flow had been shared

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** Two streams held a flow, one with `lease_seconds`. The other ended, and the flow never expired.

**Cause.** The first fix of bug 450 removed the lease, and nothing kept it.

**Fix.** Each stream keeps the ends of its leases. A claim, or the end of a stream, gives the flow the latest of them.

**Test.** `TestLeaseOfAStreamAppliesOnceTheOtherHolderHasEnded` fails without the fix.
