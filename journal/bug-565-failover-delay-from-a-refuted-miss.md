# Bug 565: a service's failover delay counts from a miss that an answer has refuted

**Found by** a developer (a model), in random simulated seed 856121, after the fix of bug 564 had shifted its timing.

**Symptom.** Two flows changed their service's site after an outage of 2.87 s, with a `failover_delay` of 3 s.

**Cause.** A miss started a test 0.4 s before the site stopped. The probe that ended it started the next test, so the selector never saw the path up, and kept the start of the first as that of the outage.

**Fix.** A round trip on the flow's path that begins after that start moves the start of the delay to its answer.

**Test.** `TestFailoverDelayCountsFromTheLastRoundTripOfASuspectPath` failed without the fix.
