# Bug 79: false uplink verdicts, closed NATs, cellular and herding

**Found by** the developers (models), who documented them as limits.

## Remote faults marked a working uplink down (fixed)

**Cause.** An uplink's test asked only the peers that were already probed, often just two relays and a data center.

**Fix.** Before status and events report it, up to eight other sites are asked on it. The paths that went unanswered are still down at once.
**Cost:** the report is 600 ms later, and each verdict sends up to eight handshakes. A metered uplink asks only peers with a session.
A sample proves nothing about the other sites, so an uplink that reaches only a few of thousands can still read `down`. That is **open**: until a site is asked, an uplink that reaches only that site looks like a dead one.
So every verdict would need a handshake with each site, on a trunk's failure from hundreds of sites at once, and with each hub. That is an argument of cost, and no proof; it was not tried. Paths keep their own states. The expected failure is `TestUplinkThatReachesOneSiteOfManyIsExpectedToReadDown`.

**Test.** `TestRemoteFaultsMarkNoWorkingUplinkDown`, formerly an expected failure.

## NAT tunnels stayed closed (fixed, but for an unrecorded owner in a large mesh)

**Cause.** A restarted site did not know who owns flows to it, and without a relay those cannot signal it. Above 64 sites it contacted nobody.

**Fix.** Until it hears a relay, it contacts the owners that its summary lists, and each other site once. A mesh of up to 750 sites is contacted at once, if the uplink has 12 kbit/s for each.
**Cost:** one handshake with every site after such a start. `TestNATOfRestartedTargetOpensInLargeMeshWithoutRelays` failed without it on a fast and on a slow uplink; `TestLastOfSeveralHundredSitesIsContactedInTimeForAFailover` checks the limit.

**Given up: 3 s for an owner that is not on disk,** because the disk is lost or the binding never arrived, in a larger mesh or on a slower uplink. Executions that differ only in which site owns the flow look the same to that process,
because its NAT drops all that the owner sends. So it must send to all of them within 3 s. For 3,000 sites with two public uplinks that is 6,000 initiations of 171 bytes, or 2.7 Mbit/s, before any answer, which a slow uplink cannot carry.
That bound is 0.9 kbit/s for each site, with no retry, answer or data.

**Given up after an attempt:** a mesh of up to 750 sites on an uplink with 0.9 to 12 kbit/s for each, which the bound does not cover. "Try contacting every site at once on a slower uplink" demanded 3 kbit/s.
Its queue delays the owners that are on record, which is the common case. These are the times to the failover, in virtual time with 200 sites and an uplink that queues packets of 171 bytes at its rate:

| Uplink | Unrecorded owner, before | With the attempt | Recorded owner, before | With the attempt |
|---|--:|--:|--:|--:|
| 1 Mbit/s | 5.96 s | 2.61 s | 2.13 s | 2.55 s |
| 600 kbit/s | 5.97 s | 3.16 s | 2.13 s | 3.07 s |

A paced sweep that starts sooner was not tried. `TestSiteOnASlowUplinkIsExpectedToContactAnUnrecordedOwnerLate` is the expected failure.

**Failed attempt, for a fast uplink** (the commit "Try contacting a mesh of thousands at once after a restart", and its revert). It reached the last of 3,000 sites in time. But a site cannot tell that it restarted alone.
In these simulated runs of `veltora`, one each, all sites restart together, and the relays a second later:

| Gateways | Whole mesh at once | Violations | Mean branch's busiest second (kbit/s) | Mean branch's CPU (%) |
|--:|---|---|--:|--:|
| 760 | No | None | 575 | 1.05 |
| 760 | Yes | None | 1,426 | |
| 1,506 | Yes | P4, 1 | 1,646 | 2.9 |
| 3,000 | No | None | 544 | 1.4 |
| 3,000 | Yes | P4, 1 | 3,115 | 5.8 |

Both violations are new flows that missed their default path. They were not traced; the likely cause is that the sweep takes the budget of handshakes for one to two seconds. The limit of 750 is about the largest size that did no harm.
`TestLastSiteOfALargeMeshIsExpectedToBeContactedLate` is the expected failure.

## Flows stayed on cellular long after a repair (fixed)

**Cause.** If no path met a flow's SLA, as to a distant site, every move had to save 20% of the cost. A policy with a small weight for `metered_count` then stayed on cellular for good, and likewise on a relay.

**Fix.** Any saving is enough to leave those for a path that loses no more packets. In `TestFlowsLeaveCellularAboutAMinuteAfterARepair`, 100 of 100 flows stayed without the fix.

The published shares of flows that are still metered were taken 10 and 20 s after a repair, of which 9 s are the wait for a clean window. In `carrier-outage` with 101 simulated gateways, before this fix,
437 flows were on cellular at the repair, 120 after 20 s, 2 after 60 s and none after 75 s.

## The herding test fails on some seeds (given up)

**What fails.** Not the overload, which stayed under its 5 s in all 25 runs that were examined, but the 1.5 s in which 99% of the critical flows must recover, and only without redundancy.
The late flows are the calls on one or two distant paths. Traces of five such paths show about 0.8 s until 5% loss is significant, and up to 1.1 s more until an alternative has shown that it lacks the loss and is within its limits.
In that second the other critical flows, which all leave at once, raise the small trunk's queue to 50 to 90 ms.

| Variant, each a commit and its revert | Seeds of 24 over 1.5 s | Highest p99 |
|---|--:|--:|
| Unchanged | 2 | 1.93 s |
| "Try bursts of 16 probes" | 5 | 2.08 s |
| "Try comparing an alternative before a path is in breach" | 2 | 2.30 s |

These runs are simulated, with 162 gateways, and end 3 s after the fault.

**No fix can make every seed pass.** A call has about 110 packets a second, and 5% random loss spares all of them for a second on one path in 280. Until a packet is lost, that path looks like a healthy one, which flows must not leave.
A run has dozens of such paths, and their risk groups help only where other traffic shares them. This bounds the tail, and does not show that 2 of 24 is the least possible.
`TestCallIsExpectedToLeaveFivePercentLossLate` is the expected failure. It has no data plane and a fixed pattern of loss, because a seed of the simulation fails only until the next change of timing.
