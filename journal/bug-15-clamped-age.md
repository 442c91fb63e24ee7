# Bug 15: a move understated its measurement age

**Found by.** A design review (a model).

**How it showed.** A decision that was 60 s old was accepted, and reported as 10 s old. Failover also read the 15 s memory of rate control.

**Cause.** The age was clamped to the limit that the checkers test, and `IsCongestedAndMetered` was an input of failover.

**Fix.** Commit 5ccd30b: the guard refuses an expired sample, the event states the true age, and failover reads only the 10 s estimate.

**Test.** `TestMoveThatPauseDelaysStatesItsTrueAge`, `TestMoveGroupDiscardsDecisionWithExpiredMeasurement` and `TestExpiredCongestionDoesNotDelayFailover`. With the guard disabled, the second failed. The others were not seen to fail.
