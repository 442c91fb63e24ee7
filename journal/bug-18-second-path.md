# Bug 18: a protected flow can lose packets (partly given up)

**Found by** a reviewer of the design (a model), by reading, and by [a test with real packets](duplication-and-parity.md).

## Fixed: the only path that delivered was given up

**Symptom.** The first path was dead, and the flow became too fast for copies. It had no working path for 90 ms (simulated).

**Cause.** `reviewPair` paused or dropped the second path for a rate, a budget or a drain, whatever the state of the first.

**Fix.** It is kept while the first path is down. **Cost:** copies can pass their limit until the flow has moved.

**Test.** `TestSecondPathIsKeptWhileItAloneDelivers`. Its case of the rate fails without the fix; that of the drain passed before too.

## Fixed: a second failure cost 1.2 s beside an unmetered third uplink

**Symptom.** No copies followed the drop of a failed first path, and the next failure cost 1.26 s (simulated).

**Cause.** If no replacement is ready, a flow within its dwell time keeps the failed path, paused, because that permits the change later. It did not if another flow of its group was free to move,
and could then add no path for up to 30 s.

**Fix.** The free flows leave first, and the others keep the path.

**Test.** `TestFlowWithinDwellTimeGetsCopiesAgainBeforeASecondFailure` fails without the fix in its case with a movable flow. The seven trials with real packets had the same symptom, but one flow each,
and were not logged, so their cause is not proven. A sweep of dwell time, failed end, delay and brief faults of the third uplink found no other cause: one of its 96 cases lacked copies 15 s later, because they had paused for an outage of their own path, and resume at a random time.

## Given up: a second failure beside a metered uplink

After one unmetered uplink has failed, `redundancy: auto` sends no copies on the metered one while the other is healthy. That other's failure
then costs one detection and a move: 210 ms in `TestSecondFailureBesideAMeteredUplinkLosesNothing`, an expected failure that restores the case that had been removed.

**No fix can keep the other promise.** No loss is promised only while a second path is active, and by default copies use a metered uplink only while the first path is in doubt.
Take two executions in which one unmetered line is dead and the other is healthy until time t. In one it fails at t, and in the other never. Until t the gateway sees the same in both.
The first loses nothing only if copies are already on the metered uplink at t, and in the second such copies are forbidden. After t, the packets in flight and those sent until the silence shows are lost.
This covers an abrupt failure. One that begins with loss or delay does start copies. `redundancy: always` lifts the rule, and loses nothing: `TestSecondFailureLosesNothingIfCopiesMayAlwaysBeMetered`.

**Failed attempt** (the commit "Try metered copies while the spare unmetered uplink is down", and its revert). The loss fell to 0. But copies then ran on cellular beside a healthy path for the whole outage, and adding that path started
a dwell time: `TestMeteredCopiesLastOnlyWhileFirstPathIsAtRisk`, `TestLossLeavesPartOfTheDailyBudgetToOutages` and `TestDroppingFailedFirstPathStartsNoDwellTime` failed.
By calculation, one call of 100 kbit/s would use up the 25 MB that are reserved for a first fault in 17 minutes.
