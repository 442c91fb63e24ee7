# Where a hub breaks

## Problem

Nobody knew which load breaks a promise first, or whether the overload then ends. Each load was raised alone. The real hub is the
[hub benchmark](../docs/lab/hub-benchmark.md) on 4 cores of a shared Xeon. All figures are single runs. [Scale](../docs/scale.md#limits) has the limits.

## Flows

| Peers | New flows a second: offered, recorded | p99 of a binding |
|--:|---|--:|
| 3,000 | 24,000, all, at 29% of each core | In time |
| 3,000 | 105,000, 102,000, at 48% of each core (`6af1177a`) | 367 ms |
| 1,000 | 117,600 recorded | 249 ms |
| 3,000 | 150,000, 119,000 | 1.9 s |
| 3,000 | 300,000 | The client's stream overflows |

The other rows precede the mailbox below. The core's thread is the limit, at 3.4 µs a record. A restart at 150,000 had a p99 of 4 s and 615 failovers, and the hub was normal after 3.25 s.

| Finding | Change | Gain |
|---|---|---|
| Moves and Raft messages waited behind new flows | A mailbox for routine updates (`b1871b99`) | `TestMoveOvertakesABacklogOfRoutineUpdates`. The throughput fell to 82,000 until `3dab43f5` |
| A hub charged its acknowledgements to its own lowered rate, refused some, and got the updates again | They are free (`eda9ff52`) | Not measured alone |
| `FindTransitOutages` and the allowance for misses visited every path at each tick | Both are lazy (`9ffbdd9a`) | 5% of the hub's CPU time, by its profile |
| The updates that follow a handshake held only one path's groups | The last takes the others' (`a74c905a`) | 38 late bindings instead of 155 in a simulated restart with one core at a hub load of 4,000 |
| A restarted hub defers its contact with further peers | Not for peers that it has flows to | None; not committed |

### 200,000 new flows a second

`-bench 'Hub///churn$' -hub.cores 8 -hub.flow-rate 68` offers 204,000 a second from 3,000 peers. An idle virtual AMD EPYC, three alternating runs each:

| Commit | Recorded in a second | p99 of a binding, ms | Later than P6 allows |
|---|--:|--:|--:|
| `9412f11a` | 119,700 to 133,400 | 3,284 to 3,633 | 756,000 to 796,000 |
| `5c4e13c0` | 199,900 to 200,200 | 254 to 279 | 0 |

The changes were not timed apart. By the profiles, the core's thread had spent 13% on tombstones (`95837f34`), 10% on the users of routes (`95837f34`, `7d7fd9d3`), 8% on waking a shard for each acknowledgement (`9b6f8d4a`),
and 3% on the arrays of events (`7d7fd9d3`). It is still the limit, at 85% to 90% of a core. The encoding of the events follows at 64% to 74%.
The benchmark had also counted the listing of existing flows as late bindings, which made `busy-trunk-failure` seem to break P6 (`e1ff03a8`).

## Peers

Simulated `peering-failure`, seed 2, with [the corrected hub load](simulated-cpu.md#the-hub-load-was-a-poor-model):

| Hub load | Cores | Violations |
|--:|--:|---|
| 10,000 | 8 | None |
| 10,000 | 4 | None. The hub used 323% of a core, and its backlog peaked at 232 ms |
| 20,000 | 4 | 10,118 of availability in the cold start, 159 of P6, 6 of dwell time, 2 of failover. The final backlog was 16 ms |

With 9,996 gateways and 8 cores it has none either (`44684a10`, seed 101). That took 41 GB; machines with 32 GB ran out of memory at the first fault.
So the search needed no new mechanism. A hub with one core holds a restart at a load of 3,000, narrowly, and breaks P6 from about 3,300.

## Edits and routes

A version cost a hub with 3,000 peers and 60,000 mirrors 21.8 ms (`BenchmarkHubAppliesPolicyEdit`), so 45 edits a second would have filled its core.
Gateways now skip versions (`3407209d`). With 41 simulated gateways, 500 edits a second for 10 s, a killed leader and a trunk failure, all 5,000 edits were acknowledged without a violation.
The p99 was 964 ms for the commit and 1.4 s for the spread, and a branch's control traffic 1.5 Mbit/s.

75,000 routes at the data centers, 300 sites that each change theirs once a second, a killed data center and a trunk failure broke nothing among 310 simulated gateways at a hub load of 3,000.
The hub used 97% of a core, and a branch 550 kbit/s. Neither load was raised until it broke.

## The simulator and the branch

Both profiles are flat. Storing only the limits and samples that a path needs (`065cf29b`) saves about 15% of a simulation's heap, and a hash table for paths (`cd8a359a`) about 5% of its CPU time, both by profiles.

A real branch misses its target of 0.7% of a core. With 162 processes on an idle virtual AMD EPYC, under one edit a second and a trunk failure, it uses 1.2% to 1.4% in `main-job` and 3.6% to 3.8% in `main-job-busy` (`513dcd67`, three runs).
`9412f11a` used 1.2% to 1.7% and 3.5% to 4.6% between those runs, so nothing was gained. These are the shares of 46 branches' samples without a fault:

| Work | `main-job` | `main-job-busy` |
|---|--:|--:|
| The tick: data samples, probes and the review of paths | 24% | 30% |
| Receiving and sending packets | 22% | 22% |
| Installing one version a second: a signature, and three synchronous writes | 12% | 6% |
| The runtime's scheduler, and its monitor thread, which those writes wake | 18% | 10% |
| Reading and decoding requests, mostly reports of counters | 9% | 9% |
| Opening and closing flows, and sending their events | 4% | 11% |

**What stands in the way:** the profile is flat below these rows. A traced tick took about 300 µs, of which its 13 system calls took under a third, and the rest is [cold caches](wake-up-cost.md). Twenty ticks a second are thus 0.6% of a core by themselves.
A longer tick would lengthen every recovery by half of the difference, and a decoder written for the reports would save 4%. Neither was built.
In runs on many machines the branches get five of eight CPUs instead of four (`235561c9`), because the emulator's three were nine tenths idle.
