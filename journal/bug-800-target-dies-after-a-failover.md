# Bug 800: a failover can take a path that dies with its decision

**Found by.** The review of the tests that the switch to path groups replaced.

**How it shows.** With a round trip of 0.3 s, one uplink fails, and a second one fails just as the flow moves to it. The flow reaches the third
3.7 s after the first failure. Each failure alone is left within 3 s. Release 0.3 needed less than 3 s for both.

**Cause.** An offer tested the target before the move, and a lost offer was no change. A group moves on the evidence of an earlier round trip.
That starts its dwell time, so that leaving the new path needs a verdict (P5).

**Why it stays.** A test of the target before each move costs every failover a round trip.

The target may as well die just after that test, and each failure is left within the limit of `failover`. A standby covers the wait where a direct tunnel may carry one,
and under a dense stream the verdict now takes 1.25 s ([second failures](second-failures.md)).

**Test.** `TestTargetThatDiesRightAfterAFailoverIsLeftInTime` is the expected failure.
