# Bug 462: tests of slow paths starve the verdict on a dead one

**Found by** a developer (a model), in random seed 700092.

**How it showed.** A flow stayed on a dead path for 5.7 s.

**Cause.** The gateway's paths had round trips of 435 to 860 ms, and their tests had spent its probe budget. They took each new token too, so the dead path got no second request for 5 s.

**Fix.** In the last 2 s before its deadline, the test of a path with flows needs no token if the peer answers on another path, or the local uplink is down.
That costs up to 20 requests beyond the budget for each such test. The receiver's budget still applies.

**Test.** `TestExhaustedBudgetDoesNotStarveVerdict` failed without the fix. The seed passes with this fix alone.
