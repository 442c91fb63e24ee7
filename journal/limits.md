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
A real branch among 55 processes uses 1.05% of a core. A quarter of that is the data plane's reports of counters through the API, which is the next thing to batch.
