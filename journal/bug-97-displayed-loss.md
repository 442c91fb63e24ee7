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

## Given up: the mean of many readings of an idle path is biased

Each reading is the measured share of about ten packets in each direction, and the worse direction is shown. Two effects bias the mean of many readings.
A miss starts a test, whose packets dilute the window that holds the loss. And the higher of two noisy shares is too high.

**Failed attempt** ("Try correcting the displayed loss for the packets that losses cause", and its revert). It counted the requests of tests, and used the estimator for a sample that grows with each loss.
The table has the means of 6,000 readings in virtual time.

| True loss, inbound and outbound | Displayed | With the attempt |
|---|--:|--:|
| 5%, 0% | 3.68% | 3.99% |
| 0%, 5% | 5.07% | 5.63% |
| 5%, 5% | 7.80% | 8.93% |
| 20%, 0% | 18.17% | 19.52% |
| 20%, 20% | 24.54% | 26.20% |

It gained little, and made the larger error worse.

**No formula for ten packets in each direction is within a tenth in all cases.** Suppose that a window without loss reads 0, and that one more lost packet never lowers a reading.
A loss of 5% spares ten packets with probability 0.6. To average 4.5% when one direction has that loss, the other windows must average 4.5% / 0.4 = 11.2%.
When both directions have it, 64% of the windows hold a loss, so the average is at least 7.2%.

More packets would do. The higher of two shares exceeds their mean by 0.56 standard deviations, so a tenth needs about 600 packets in each window. That is 60 times the probes of every idle tunnel, and a hub cannot answer them ([bug 12](bug-12-hub-overload.md)).
A longer window would show a repaired path as lossy.

The expected failures are in `TestLossEstimateIsUnbiased` and `TestDisplayedLossOfBothDirectionsIsExpectedToBeTooHigh`.

## The test with real packets

`TestLossReadsItsTrueRate` failed once more at 699f6d1, with 2.93% against its limit of 3%. It assumed that staggered drops give 5% in every window.
The likely cause, which was not measured, is that the extra packets after each loss shift the phases. A reviewer computed a standard deviation of 0.94 points for one window with random phases.
It now averages four disjoint windows, with the same faults and limits. By itself it is therefore less sensitive; `TestDisplayedLossIsUnbiasedWhileAnUplinkIsBlamed` guards the original bug.
