# Routes that spread late

Two random seeds broke the limit of 15 s for a route to reach a connected site. In both, the branch's link to its relay crossed an overloaded trunk, and some probes still passed.

| Seed | Cause | Change | Result on that seed |
|---|---|---|---|
| 1000102 | The relay's updates backed off to 15 s. Only a hello ends a backoff, and the branch saw no outage | At most 1 s between attempts while the neighbor has a live path (`3c0cd98c`) | No violation |
| 1000484 | A transfer of 4 KB crawled for 15 s. Only the sender knew, and only the branch can choose another neighbor | The branch counts a link as stalled while under 4 fragments of an incomplete message arrive in 2 s (`9385be01`) | No violation |

For the second I first timed the branch's own requests. That missed the case, because a relay pushes a set whose base it knows without being asked.
A plain timeout would make a slow line fetch a large table from six neighbors at once.

Seed 1000799 failed too, and no gateway could have passed it. A branch with one line behind a NAT restarts with an empty disk while both relays, the only sites with a public address, are paused for 25 s.
The check of `routes` counted the tunnel between two NATs as a connection, although nothing could open it. Like the other checks, it now requires such a tunnel to be open (`b08cdce6`).

## Withdrawals for the Flow API

A notice follows a stray packet, and the packets of a Flow API client pass no gateway. So those flows waited for the batch, up to 460 ms at a site with 100 changes a second.
Scanning a hub's million inbound flows at each withdrawal would cost too much. The site now keeps the peers of each route, which the existing pass over its flows refreshes (`80723f85`).
In virtual time such a peer has the withdrawal within 30 ms, at a one-way delay of 10 ms.

## `BenchmarkMesh` with 100,000 routes at `80723f85`

With 300 gateways the times equal those of [3,000](../docs/performance.md#routes) or are lower: 50 ms at sites with flows, 460 ms everywhere, 610 ms to heal, and 7.1 MB.
For 100 changes a second at one site it reports 13.0 kbit/s there, against a target of 10, and 7.5 with 150 gateways, as at `f894c6d8`.
The benchmark subtracts an earlier idle rate, and that rate drifts: with 300 gateways it was 6.4 kbit/s higher in the next 5 s, without any change, while the branch sent more to the dead replicas and the relays.
The route messages themselves were 3,415 bytes in 12 updates and their acknowledgements, which is about 7.6 kbit/s with headers.

## 3,000 gateways with 100,000 routes, at `24cfbbef`

Simulated, with the five replicas dead, one run: 18 minutes and 44 GB. The benchmark now omits the packets to dead replicas, and meters all 2,890 branches that announce nothing.
It had metered one, which gave anything from 7.5 to 13.0 kbit/s.

| | Target | Measured |
|---|--:|--:|
| A withdrawal at a busy site, p99: at sites with flows, everywhere | 200, 1,000 ms | 50, 460 ms |
| At a quiet site, p99: from a relay, from a branch, with every relay dead | 1,000 ms | 70, 100, 160 ms |
| A steady table, at a branch | Nothing | 0 bytes |
| 100 changes a second at one site: mean / p50 / p99 / highest branch over 6 s | 10 kbit/s | 7.8 / 7.8 / 13.3 / 18.7 |
| The same from 100 sites | 100 kbit/s | 73 / 73 / 79 / 141 |
| A split of 1,500 sites heals: p99, last | 3 s | 530, 560 ms |
| Heap of a gateway | 30 MB | 7.3 MB |

The 99th percentile is 6 kbit/s above the median at both loads, so it does not grow with the routes: it is other control traffic that differs between the idle period and the busy one.
The highest branch has twice the median. A relay that misses a neighbor links to one random site at a time, for 2.5 s, and that site gets each change twice.
Each branch is that site for 0.2% of the time. Drawing only relays would end it, but a branch is the only bridge between two relays that cannot reach each other.
The same links are the 250 bytes a second that the whole mesh sends for a steady table while a relay is dead.

## Three of 600 further seeds

| Seed | Cause | Change | Result on that seed, alone |
|---|---|---|---|
| 2000599 | A route's fourth withdrawal damped it, and it returned within the same batch. The origin's own table took it back for 10 ms, until the signature | A damped route stays withdrawn for the rest of its batch | No violation |
| 2000318 | Three of 24 sites were cut off with old disks. Their 40 random draws in 15 s never joined the observer to the origin | After 5 s with under two answers, a gateway also tries the announcing sites in turn, four at a time | No violation |
| 2000032 | Every trunk was overloaded (77% of the flow time out of SLA), and branches alternated between two relays. Transfers of 4 and 8 KB arrived after their link had been released, and were discarded | Signed records apply without a link | 7 violations became 2 |
| | A branch got the same three summaries six times in 9 s, because its requests were lost. Each change of relay reset its timers, so it never tried its neighbor, which had the routes | A gateway whose requests stay open for 2 s, over any links, also links to a site of its region | No violation |

Trying the announcing sites from the first round was rejected by arithmetic: with all relays dead, 3,000 gateways would shake hands with one announcing branch at once.
Four sites a round cover twelve within the limit of 15 s. A small part of a mesh with more announcing sites than that can still miss it.

Seeds 3000123 and 3000210, which a later batch found on older commits, pass with these changes alone.
