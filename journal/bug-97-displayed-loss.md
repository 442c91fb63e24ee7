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
