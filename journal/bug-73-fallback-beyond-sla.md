# Bug 73: flows did not take cellular that misses their SLA

**Found by.** A tester of the routing core (a model), on real processes of release 0.2.

**How it showed.** With a limit of 80 ms and cellular at 105 ms, flows stayed on a drained line, and on one with 650 ms.

**Cause.** A metered target needs six samples, and only candidates within the SLA were sampled. On a lossy line, the lower bound of the loss was also too wide to justify a move.

**Fix.** The best candidate beyond the SLA is sampled if it would be worth a move, and the present path if only its bounds prevent one. The cost is more probes during a breach.

The first attempt sampled only the candidate. In its three runs 1, 1 and 2 of 3 flows ended on the line with 10% loss; the one examined had returned from cellular through a relay, on a few clean samples. A metered or relayed target must now show that it lacks the loss of the other paths on its uplinks.

**At 10% loss** (a mean cost of about 520, against 310) that was not enough. A move needed the lower bound of the cost, at a score of 3.5, to save 20%, while the return needed only the
line's mean. In 12 runs in virtual time the flow left after 15 to 80 s, twice returned to the line, and once took a relay over it. A path in breach is now judged with two thirds of that margin, and a lossy target with its
margin added. In 30 runs the flow then moved once, after 2 to 17 s.

Commit c4c7da3 had weakened the test: it lowered the loss to 10% after the move, and forbade only a relayed path. The test again expects exactly one move.

**Test.** `TestFlowTakesCellularBeyondItsSLA` and `TestFlowDoesNotReturnToALossyLineThroughARelay` failed without the fixes, the latter's case of 10% without the last one.
