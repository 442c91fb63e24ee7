# Bug 73: flows did not take cellular that misses their SLA

**Found by.** A tester of the routing core (a model), on real processes of the second release.

**How it showed.** With a limit of 80 ms and cellular at 105 ms, flows stayed on a drained line, and on one with 650 ms.

**Cause.** A metered target needs six samples, and only candidates within the SLA were sampled. On a lossy line, the lower bound of the loss was also too wide to justify a move.

**Fix.** The best candidate beyond the SLA is sampled if it would be worth a move, and the present path if only its bounds prevent one. The cost is more probes during a breach.

The first attempt sampled only the candidate. In its three runs 1, 1 and 2 of 3 flows ended on the line with 10% loss; the one examined had returned from cellular through a relay, on a few clean samples. A metered or relayed target must now show that it lacks the loss of the other paths on its uplinks.

A move still needs the lower bound of the cost to save 20%. In virtual time, a flow at 10% loss (mean cost about 520, against 310) had not moved after 20 s, so the test uses the 15% of the report.

**Test.** `TestFlowTakesCellularBeyondItsSLA` and `TestFlowDoesNotReturnToALossyLineThroughARelay` failed without the fixes. The script now passes.
