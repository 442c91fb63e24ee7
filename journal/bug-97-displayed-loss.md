# Bug 97: idle paths displayed too much loss

**Found by** a failing test, `TestLossReadsItsTrueRate`, and traced by a tester of intermittent failures (a model).

**Symptom.** A true loss of 5% read as 6.0% to 6.3% on idle paths, which failed that test in one run of four.

**Cause.** The display took the higher of a path's own share and its risk groups' means. A share that was high by chance stayed, and a low one was replaced.

| Displayed | Mean of 28 idle paths, real packets |
|---|---|
| The blamed group's mean (committed and reverted) | 2.7% to 6.8% in 30 runs. An uplink's group pools lossy and clean tunnels |
| The path's own share, but at least a group's lower bound (chosen) | 3.6% to 6.2% in 36 runs |

The own share alone hid a reported loss of 100%. After those runs, a recent share that is significantly higher was added to it.

**Cost.** A lost probe causes a test, whose answers dilute that window. So one idle path with 5% of random loss reads 3.8% on average (simulated; it was 4.0%).
Path selection is unchanged.

**Test.** `TestDisplayedLossIsUnbiasedWhileAnUplinkIsBlamed`, in virtual time: a true 10% reads 12.95% without the fix, and 9.69% with it.

## Open: the displayed loss is too low

The dilution above remains, and weighting the samples by time was not tried. `TestLossEstimateIsUnbiased` has the expected failure.

`TestLossReadsItsTrueRate` failed once more at 699f6d1, with 2.93% against its limit of 3%. That is this bias plus chance. The test assumed that staggered drops give 5% in every window,
but each loss causes extra packets, which shift the phases. With random phases, 280 samples have a standard deviation of 1.3 points even without a bias.
It now averages four disjoint windows, with the same faults and limits.
