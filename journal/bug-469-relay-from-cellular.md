# Bug 469: failover from cellular to another region's relay is late (open, no time)

**Found by** the lab's checker, in the suite's `one-way-failure`, seed 9001, simulated with 3,000 gateways.

**How it showed.** Four flows of three sites left a dead path 49 to 320 ms late, of 19,218 checks. Their sites had only cellular left, and two trunks into the destination's region had failed, so only that region's relay delivered.

**Likely cause.** That run was not traced. Such a site has no tunnel to that relay, so a handshake, a test of the first leg, the leg report, a test of the path and the move follow each other.

**Reproduction,** in virtual time with 150 sites and 15 relays. If the one working relay is a home relay of the destination, the move took 3.6 s on a cellular round trip of 400 ms, and was in time at 160, 300, 360 and 600 ms.
If it is not, the search must also sample it, and four trials took from 3.7 to 17.7 s.

**Test.** `TestFailoverFromCellularIsExpectedToFindAnotherRelayLate` is the expected failure. It has the second case, which fails by the wider margin.
