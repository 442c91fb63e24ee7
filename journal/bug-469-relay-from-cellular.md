# Bug 469: failover from cellular to another region's relay is late (fixed for a home relay)

**Found by** the lab's checker, in the suite's `one-way-failure`, seed 9001, simulated with 3,000 gateways.

**How it showed.** Four flows of three sites left a dead path 49 to 320 ms late, of 19,218 checks. Their sites had only cellular left, and two trunks into the destination's region had failed, so only that region's relay delivered.

**Cause,** traced in virtual time with 150 sites, 15 relays and a cellular round trip of 400 ms. For its first 700 ms, a search tested only the unmetered tunnels to a relay, even if no unmetered uplink worked.
The move then lost another 150 ms to [bug 570](bug-570-wait-for-slow-acknowledgement.md).

**Fix.** A blocked flow of a site without a working unmetered uplink tests its metered tunnels to the destination's home relays at once. That failover took 3.23 s, and now takes 1.54 s.
**Cost:** those two relays get its tests 700 ms sooner, and so also in a shorter outage. The run with 3,000 gateways was neither traced nor repeated.

**Given up: a relay that is a home relay of neither end,** in a mesh of over 2,000 sites times relays. The search samples those, which took 17.5 s in the test.
A site that only one such relay reaches looks like a dead one until that relay is asked, so every site with a flow to a dead data center would have to ask them all.
"Try asking every relay in a mesh of any size" did that. The test still took 3.18 s. In `dark-datacenter` with 310 simulated gateways and 10 relays, each of the five busiest hubs got 29% more leg queries over the whole run,
and they used 1 to 3% more CPU. Hubs of 3,000 peers have none to spare in such an outage. That is an argument of cost, and no proof.

**Tests.** `TestFailoverFromCellularFindsAHomeRelayOfTheTargetInTime` failed without the fix. `TestFailoverFromCellularIsExpectedToFindAnotherRelayLate` is the expected failure.
