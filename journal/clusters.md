# Several gateways at one site

**Not built.** This is a design, with the measurement that it starts from.

## Problem

A site cannot grow beyond one machine. Two gateways on one LAN are two sites that serve a service with a short `failover_delay`, which the code takes as the sign of a shared LAN.
The targets: up to eight active gateways, three of which carry 2.5 times the traffic of one, and a kill that stalls its flows for under 300 ms.

## What a service gives today

Three sites serve one prefix with `failover_delay=100ms`, and one branch sends to it. Real packets without delay, on path groups, one run.

| | Result | Target |
|---|--:|--:|
| The sites' shares of 90 connections in 9 s | 63, 23 and 4 | Equal |
| A UDP stream of 100 packets a second, when its site is killed | About 15 lost | Under 30 |
| When its next site is killed 4 s later | About 290 lost | Under 30 |

So a service has neither the spread nor the second failover. The first follows path cost, which is noise among equal machines.
The second is within the flow's dwell time, where a move needs the proof of a failure. Tuning cannot shorten that.

## Design

**A member is a site ID.** Sessions, probes, groups, grants and announcements are all keyed by it, and a member needs its own of each.
The inventory lists `gateways` under a site, and expands them into entries that share the site's prefixes, segments, region and preferences. The alternative,
one ID with up to 32 uplinks, changes the uplink index in every packet and makes one session span machines. Sharing prefixes gives an implicit service, so routes need nothing new.

| Need | Mechanism | Replaces |
|---|---|---|
| Tell members from separate sites | The inventory says so. A change of member is then a change of path, with no `failover_delay` and no reset | `conntrack.HasSeparateHosts`, `selector.NeedsFastFailover`, and the guesses of [bug 635](bug-635-restart-returns-to-unhealthy-master.md) |
| Spread | Among the members whose best path is within the hysteresis of the best, rendezvous hashing of the owner and a group counter, weighted by uplink capacity. A group closes at its rate cap, so one large branch spreads too | Choice by cost |
| A kill within the dwell time | The standby ends at another member. Copies start on suspicion and are no change, and the move follows the verdict | Waiting 3 s |
| Replies that the router sends to any member | Members share the cookie key, so each can judge a reply. One without the connection passes the packet over the LAN to the member that rendezvous hashing names, or asks the peer | A query and a round trip for each flow |
| From the LAN | Each member exports the mesh's routes, and the router uses ECMP with BFD | keepalived |
| Drain | A drained member takes no new group and exports nothing. Its groups move as their dwell times end | |

## The hard parts

- **Duplicates.** The receiver drops a standby's copies by the sender's sequence numbers, and two members share no such window. After a false suspicion both deliver.
  TCP and RTP tolerate that, other UDP may not. Either copies for another member start only once that member also misses the first one's heartbeat on the LAN, or it passes them to the first while that answers.
- **The return direction** stalls until the router drops the dead member: 270 ms with BFD at 100 ms. The surviving member must then send before it has the group. The standby's record gives it that.
- **P6.** A reply that leaves by another member follows no decision of the owner. Passing it over the LAN keeps one decision, but costs each member a second traversal for most replies, which threatens the factor of 2.5.
- **Learned routes.** Each member announces its own set, so eight members multiply a change's traffic by eight. They could share a signature key only by sharing a secret.
- **Policies and checkers** name sites. A scope must cover all members, and `service_affinity` and `dwell` must count a change of member as a change of path.

## Order of work

1. The inventory's `gateways`, with an upgrade step that turns a pair into one site.
2. Spread, which needs only the selector. The lab needs sites with several processes first.
3. The standby at another member, with the rule for duplicates.
4. Replies at other members, measured both ways for throughput.
