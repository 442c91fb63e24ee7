# Bug 19: a carrier's handling of DSCP or ECN lost a flow

**Found by** a field tester and a design reviewer (models).

**Symptom.** A carrier that set CE or dropped one DSCP lost every packet of a flow on a path that looked healthy. A priority queue read as loss and replays.

**Cause.** All classes shared one packet counter and replay window, probes were unmarked, and CE on a packet without ECN dropped it.

**Fix.** In 5ccd30b: see [traffic classes](traffic-classes.md). Bugs 211 and 213 were gaps in it.

**Tests.** `TestDroppedDSCPIsSentUnmarkedUntilItPasses`, `TestCarrierThatSetsCECostsNoPacket`, `TestCallIsEvaluatedByItsOwnClass` and
`TestOvertakingClassIsNeitherLossNorReplay`. I did not run them without the fix. The field tester's two scripts now lose 0%.
