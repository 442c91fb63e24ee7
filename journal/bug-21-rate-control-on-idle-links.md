# Bug 21: rate control starved traffic on an idle link

**Found by** a stress tester and a tester of the transport (both models).

**Symptom.** A route that became 20 ms longer cut a download from 17 to 0.1 Mbit/s for 30 s. Random loss and a receiver's pause also caused cuts.

**Cause.** An excess delay of 6 ms caused a cut at every report, but the test whether cuts help began only at 16 ms. A stall raised the mean delay like a queue.

**Fix** (5ccd30b). [Each cut is an experiment](congestion-experiments.md), and is undone if it has no effect. A queue must raise the least delay too.

**Tests.** `TestImpairmentOfAFullLinkLeavesItFull` and `TestDelaySpikesLeaveAFullLinkFull` in virtual time. With real packets,
`TestImpairmentThatIsNotCongestionCostsLittleGoodput` fails on `a5dadaf` in all five cases, with 24% to 77% of the goodput.
The tester's script now gives 18.0 of 20 Mbit/s after the longer route, and 16.9 with 1% loss (one run each).
