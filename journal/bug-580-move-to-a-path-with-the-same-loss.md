# Bug 580: a flow without a loss limit moves to a path with the same loss

**Found by** a fixer (a model), in virtual time, by repeating the test of [bug 455](bug-455-slow-exit-without-sla.md) at 150 start times.

**Symptom.** With 15% of loss on its line, a flow moved to a relay or to the remote site's cellular uplink, over that same line. It could still be there after 120 s. Many other flows took over 10 s to move.

**Causes.** The target needed six round trips, which such a line passes once in seven tests, and its cost discounts the first few losses as chance.
And the search, the samples and the move each waited for a review, which comes at random, once a second on average.

**Fix.** Such a target needs 20 round trips, and no chance loss above a quarter of the line's. A path with over 8% of loss under such flows is reviewed four times as often.

| 150 runs in virtual time | Moves that kept the lossy line | Moves after 10 s | Median (s) |
|---|---|---|---|
| Before | 9 | 34 | 7.9 |
| 20 round trips | 1 | 50 | 8.9 |
| And more reviews | 5 | 5 | 5.0 |
| And the limit on chance loss | 0 | 5 | 5.0 |

**Cost.** A metered target gets about three times as many probes before the move.

**Tests.** `TestFlowWithoutSLALeavesLossOnlyForAFallbackThatLacksIt` and `TestFlowWithoutSLALeavesLossyLineInSevenSecondsOnAverage` failed without the fix.
