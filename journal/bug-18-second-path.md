# Bug 18: a protected flow can lose packets (partly open)

**Found by** a reviewer of the design (a model), by reading, and by [a test with real packets](duplication-and-parity.md).

## Fixed: the only path that delivered was given up

**Symptom.** The first path was dead, and the flow became too fast for copies. It had no working path for 90 ms (simulated).

**Cause.** `reviewPair` paused or dropped the second path for a rate, a budget or a drain, whatever the state of the first.

**Fix.** It is kept while the first path is down. **Cost:** copies can pass their limit until the flow has moved.

**Test.** `TestSecondPathIsKeptWhileItAloneDelivers`. Its case of the rate fails without the fix; that of the drain passed before too.

## Open: a second failure beside a metered uplink

After one unmetered uplink has failed, `redundancy: auto` sends no copies on the metered one while the other is healthy. That other's failure
then costs one detection and a move: 210 ms in `TestSecondFailureBesideAMeteredUplinkLosesNothing`, an expected failure that restores the case that had been removed.
No fix was tried. Copies throughout every outage of one line would use up the daily budget that lossy lines need.
The outages of 1.2 s with an unmetered third uplink were never explained; `TestCriticalFlowLosesNothingThroughASecondFailure` would show them.
