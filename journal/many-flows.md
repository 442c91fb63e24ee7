# 1.4 million flows of the Flow API

## Problem

`main-job-busy`, simulated with 3,000 gateways (`a7bce1ad`, seed 101), had 334,964 violations of P6. After the busiest trunk failed, an overload lasted 1.1 s, and rate limits caused nine tenths of 0.70% of avoidable time.
Copies were 28% of the bytes, where `main-job` has 18%. The report showed a backlog of under 1 ms at `dc-midwest`, which misled: that figure is the wait in the shards' sockets, and not the wait for the core.

| Cause | Evidence from the history |
|---|---|
| 475,000 flows reach `dc-midwest` in the first second. At 7 µs each, its core needed 3.8 s | About 245,000 flows were bound over 1 s after their placement, all in the first 3 s |
| After the trunk's failure, 220,000 flows followed their groups at the same cost | The hub reported 9,000 in 70 ms, while the owners had moved most of them within 0.5 s. The other 90,000 violations were attributed to this by subtraction |
| The overload was not physical. The two remaining trunks carry the load at 85% | The lab moves both directions' load when the owner moves, and the late hub still copied the same flows. So for 0.3 s the large trunk was offered 5.4 Gbit/s, and later 3.6. Rate limits then lasted for 4 s |

## A real hub

The phase `burst` of `BenchmarkHub` opens 480,000 flows in one second, from 1,000 peers to a real hub process with four cores of an Intel Xeon. So the product was too slow too, though less so than the model.

| | Core, µs for a new flow | Binding at the client, p99 in ms | Over 1 s |
|---|--:|--:|--:|
| `9412f11a`, three runs | 3.6 | 1,162 to 1,212 | 63,000 to 184,000 |
| `95837f34`: fewer lookups, two runs | About 2.6, in a run on a busy machine | 1,179 and 1,280 | 248,000 and 304,000 |
| `025ef7e9`: also smaller batches and cheaper reports, one run | 2.06 | 645 | 0 |

The second row cut the hub's CPU time by a quarter, and did not help the delay. In the third, the core ends its work 0.2 s after the last open, and the rest of the delay is the stream's goroutine and the client.
The lookups that went: the route of each flow's address, a parent group that no flow had, an orphan with the same tuple when the site has none, and the tombstones unless the join is reordered.

## The simulator's costs

All 7 µs of an event had been charged to the core's thread. `4599f94a` charged it 3 µs for a new flow, and 1 µs for one that follows its group (measured: 0.8). `c05e91f5` follows the third row above: 2 µs, and 2.5 on other goroutines.
A gateway with one core keeps 7 µs. Each figure is from one profile, and the cost of a message to the core is still understated, so the model flatters a hub whose updates have one or two records each.
It also records an event at once, although one goroutine encodes all of them before a client sees them, at 1.6 to 1.9 µs each. So its binding delays in a burst are 0.2 to 0.45 s too short.
The fall from 334,964 violations to a few is this change of the model. `ea1317e` was not measured again with it, because the new costs are those of the present daemon.

## Repair of thin streams

A marker follows each packet that no other follows soon, so repair nearly doubles the bytes of a stream of three packets a second. And one lost packet on any thin path made all paths of both uplinks suspect for 13 s.

Simulated, one run each: a healthy `main-job-busy` with 70 gateways for 6 s, and the suite's five families of light, heavy and bursty loss with 40 gateways and three tuning seeds.

| | Copies, % | A branch's kbit/s | Suite's score, all / critical, in % |
|---|--:|--:|---|
| Before | 22.0 | 361 | 0.144 / 0.059, and 0.165 / 0.068 some commits later |
| `--disable repair` | 18.8 | 348 | |
| Measured loss needs two lost packets | 21.1 | 360 | |
| Suspicion needs loss among all packets of the uplink | 19.8 | 361 | |
| Both (`e6282b87`, reverted) | 19.1 | 335 | 0.177 / 0.086, against the first pair above |
| **A thin stream gets no repair on suspicion** (`025ef7e9`) | 19.0 | 346 | 0.173 / 0.066, against the second |

The suite's noise is about 15%, so the loss of the reverted design is not certain. The kept one leaves dense streams exactly as they were. Its price is that a thin stream's repair starts only with its own loss, or that of its risk group.

## At 3,000 gateways

Simulated, one run each. Each row adds to the one above, with other changes in between.

| | Seed | Violations | Avoidable, all / critical, % | Overload, ms | Copies, % | A branch's kbit/s |
|---|--:|---|---|--:|--:|--:|
| `a7bce1ad` | 101 | 334,964 of P6 | 0.696 / 0.047 | 1,140 | 28.2 | 416 |
| The core's share of an event | 102 | 4 of P6, 12 of P5 | 0.204 / 0.043 | 1,370 | 28.0 | 413 |
| The reverted design of repair | 102 | 29 of P6 | 0.164 / 0.043 | 0 | 20.3 | 393 |
| The kept design in its place | 102 | 50 of P6 | 0.159 / 0.045 | 200 | 18.8 | 395 |
| Urgent repetitions, and the costs of `c05e91f5` | 101 | None | 0.130 / 0.041 | 0 | 18.7 | 396 |

The median recovery from each trunk's failure is 54 to 56 ms, as in `main-job`. The moves follow after about 600 ms in both.
Nearly all of the remaining avoidable time is spent on dead paths. After the busiest trunk fails, priorities 2 and 3 have a p99 of 132 to 195 ms. But a tenth of the branches with seed 101, and half with 102, move their last flows only after 1.3 s,
which is when they stop waiting for a grant. A queue from the double count below would explain that; the grants were not traced. Seed 102 is also harder in `main-job`, with 0.105% against 0.075% for seed 101.

**The last violations of P6** were flows of the first second that took 1.13 s. At the one site that was traced, later flows were bound before them, and they arrived with those placed 0.3 to 0.4 s later. So their update was lost or deferred, and its repetition met a backlog of 0.65 s.
Such a repetition is now urgent, once a later update's acknowledgement shows the loss (`3511ff22`). At `--scale 0.03 --hub-load 3000` that alone changed nothing beyond the noise: 0, 24 and 3 violations became 0, 1 and 28, because that proxy's four cores were full.
Not kept: counting no further attempt for the timeouts that follow a late acknowledgement. It saved no messages there, and had 248, 1 and 162. With `c05e91f5` the same three seeds have none.

**Those of P5** were one path's flows. They had had a standby for a false suspicion 58 s earlier, which the hub had forgotten. They got another, which was replaced 0.6 s later, presumably because it went down on the overloaded trunk.
The hub now remembers a standby while its path has flows, and a second replacement within the dwell time needs 2.5 s without a round trip. A standby at another member of a cluster does not have that rule yet.

## A hub's own failover

`BenchmarkHubLosesUplink`: one core of an Intel Xeon, 3,000 peers, one run each. The times are the hub's processing, in ms from the first move.

| | All groups have moved | Events of the critical quarter | All events |
|---|--:|--:|--:|
| 1,000,000 flows, before | | 260 | 708 |
| With a prefetch of the next members (`45105f4c`) | 72 | 108 | 183 |
| 12,000 flows, one for each group | 92 | 92 | 94 |

So the move of the groups, which is all that the forwarder's packets need, does not depend on the number of flows.

## What stands in the way

- **A client of the Flow API gets one event for each flow**, at about 0.1 µs in the table and 0.8 µs with the daemon's subscribers. Only an event for a whole group would end that, and the API has none.
- **Nothing limits the new flows that owners send to a late hub.** Beyond about 480,000 in a second, or on slower cores, P6 fails. A window at the owner would turn that into waits for a decision, and was not built.
- **Control traffic is 2.4 times that of `main-job`**, against the aim of 2. Of a branch's messages on a healthy network, about 45% are the one or two probes a second of each path, nearly all of which now have flows. Fast probes for calls without a second
  path, tests with their replies, and records with their acknowledgements are about a sixth each. Each serves a deadline, so what is left is [sharing packets](probes-for-thin-flows.md) between records and probes.
- **Avoidable time misses 0.12% for all flows and 0.02% for critical ones.** The first is that wait for grants. The second is missed [in `main-job` too](site-change.md).
- **The lab counts a flow's return traffic twice** between the owner's move and the far end's event, if that end copies to a standby. That overstates the overload that a late hub causes.
