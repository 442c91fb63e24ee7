# Several gateways at one site

## Problem

A site could not grow beyond one machine. Two gateways on one LAN were two sites of a service with a short `failover_delay`, which the code took as the sign of a shared LAN.
That guess caused bugs 504, 635 and 820. The targets: up to eight active gateways, three of which carry 2.5 times the traffic of one, and a kill that stalls its flows for under 300 ms.

Three sites of one service with `failover_delay=100ms` showed what was missing. Real packets, one run: 90 connections split 63, 23 and 4, because cost among equal machines is noise.
A kill lost 150 ms of a stream, and a second kill 4 s later 2.9 s, because a move within the dwell time needs proof.

## The inventory

| Option (by analysis) | Verdict |
|---|---|
| One site ID with up to 32 uplinks | Changes the uplink index in every packet, and makes one session span machines |
| A site entry without a gateway, and nested members that edits address as `gateways.NAME.FIELD` | Enrollment, tokens, revocation, reverts and hazards would each need a second kind of entry. Growing a site would rename its gateway |
| **A further gateway is an entry with `gateway_of`; files nest it under `gateways`** | All of those worked unchanged (`f1a687b8`). The price: the first gateway cannot be revoked alone |

## Replies

| Option | Verdict |
|---|---|
| Pass each reply over the LAN to the member that the peer chose | The only one under which the router never changes a flow's path. Not built and not measured: with three members two thirds of the replies would cross a second forwarder. If that costs half a traversal, three members carry 2.25 times one |
| The member sends it in a group of its own, and the peer keeps its own | What the pair did. Two thirds of all flows would follow two decisions for life |
| **The peer follows the member that replies** | One round trip at the first reply, then one decision, and the router's hash spreads single flows (`ab7f0dba`) |

So the members need no shared cookie key, which would have needed a secret among up to eight machines. The cost is in the guide's limits:
a member with slow or lossy lines keeps the replies that the router gives it.

## Real packets

Three members with one core each, six branches and all hosts on seven others, of a virtual Intel Xeon; network namespaces without delay; BIRD with BFD at 50 ms. Code of `32af46dd`.

```sh
taskset -c 0-6 go test ./internal/dataplane/forwarder/e2e -run '^$' -bench Cluster -benchtime 3x -member-cores 7,8,9
```

| TCP, Gbit/s, three alternating runs | One member, 48 streams | One member, 16 streams | Three members, 48 streams | Ratio of the medians to the better single one |
|---|---|---|---|--:|
| To the data center | 1.9, 3.1, 3.3 | 2.0, 2.5, 3.1 | 7.4, 9.4, 9.7 | 3.0 |
| From it | 1.0, 1.3, 1.4 | 1.0, 1.5, 1.8 | 3.8, 4.9, 7.0 | 3.2 |

The first version measured only 48 streams on one member, and gave ratios of 5.9 and 4.2. That could not be scaling, so the lighter load was added. The machine was shared, and single runs differ by up to a factor of 1.9.

| Fault, with 24 UDP streams and 12 idle TCP connections | Longest time without a reply | Connections reset |
|---|---|--:|
| One member loses power while 48 transfers saturate all three; six runs | 133 to 243 ms | 0 |
| Two members die 3 s apart, without load; 15 runs, five at a time on five cores | 181 to 227 ms, once 390 | 0 |
| The only line of one member fails silently; ten runs | 860 to 930 ms | 0 |
| A member is drained and returns; 15 runs | No packet lost | 0 |

BFD's 150 ms is most of the first two. The third waits for the member to find its uplink down and withdraw its routes.

## Simulated

`cluster-faults` kills two members of the busiest data center 10 s apart, and makes a third lossy. The lab's flows have no router, so a reply stays dead until its group moves, and a standby protects one direction only.
Avoidable time of all flows, one run each:

| | 150 gateways, seed 2 | 3,000 gateways, seed 101 |
|---|--:|--:|
| First version | 0.674% | 0.771% |
| It, with member standbys only for priorities 0 to 3 | 0.542% | |
| It, without any standby | 0.507% | |
| Flows and copies keep their trunks (`78409d03`) | 0.238% | 0.199% |
| That, without any standby | 0.257% | |

I first blamed the copies for the overload. But it remained without them: a failover drew its target over all uplinks of the next member, and had been exempted from grants.
At 3,000 gateways the flows now recover from the first kill in 174 ms at the median and 415 ms at p99, and from the second in 187 and 1,416 ms. The first version took 596 and 10,530 ms for the second.
Nearly all of the slowest were within their dwell time, and so waited for the verdict `failed`.

## What the tests found

- A silent hub gets few requests, because they prove nothing while no other path answers. So the verdict on a dead member came 500 ms late, and a move within the dwell time took 3.2 s. A member now has the budget of a verdict.
- `random-clusters` found that a member standby was chosen anew in each episode, and could lead to the silent member itself.
- It also found that a rebooted peer placed a flow at another site while only the flow's member was silent. The flow now stays at that cluster. With silent members in two clusters nothing tells which has it, which is bug 950.

## Two breaches of the dwell time

- A connection follows the router's replies whenever they change their member (bug 951). Not following them would break P6 instead. Keeping both needs the members to pass replies to each other, which is not built. What stands in the way:
  - Over the LAN, a member needs the others' LAN addresses in each segment, which the inventory lacks, and a kernel route for each connection, because the router's hash differs by flow.
    The guard would also have to let a packet for the mesh leave by a LAN in clear. It cannot tell a member's address there from the router's, which would send the packet back.
  - Over a tunnel between the members, each such reply crosses the site's uplinks three times instead of once, for up to 30 s, just when a member is missing.
    With three members and one lost, a plain modulo hash moves half of the survivors' connections. Members on different carriers may have no tunnel at all.
  - The breach needs two changes of the router's hash within 30 s, or one within 30 s of a move, and costs a round trip and no packet. Resilient hashing at the router avoids it.
- A standby at another member first had its own timer, so short outages of a member and of one of its uplinks replaced a working standby again and again (bug 952, P5). Now a flow whose member has stalled gets no standby for 30 s when one of that member's uplinks fails. Keeping the other member instead would deliver duplicates.

## The pair

`HasSeparateHosts`, `NeedsFastFailover`, two of the four health states of a service's site and a flag in each connection are gone. A connection now leaves an unhealthy site only for another member.
A pair that has not been converted fails over like separate sites: 1.4 s for a flow of the default policy in virtual time, against under 300 ms afterwards.
The sudden queue of bug 711 still changes a flow's site, but the gradual one of its first test no longer does.
