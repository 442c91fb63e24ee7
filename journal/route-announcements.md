# Route announcements

## Problem

Routes must spread and be withdrawn with all replicas dead, cost nothing while they are steady, and cost a branch under 10 kbit/s while one site
changes 100 a second. That is 1,250 bytes a second, of which the routes themselves take 500 to 600.

## Options

Those marked † were rejected by arithmetic, and not built.

| Question | Option | Verdict |
|---|---|---|
| What is signed | Each delta † | A gateway that was cut off must fetch and verify the whole chain: a backlog |
| | An additive hash of the set † | Constant time for each change, but a relay could forge a set with a generalized birthday attack |
| | SHA-256 of the sorted set (chosen) | Linear: a few ms for 100,000 routes, at most 2.5 times a second. Deltas merge freely |
| How it travels | Versions in probes, and a pull † | One version for each announcing site does not fit a probe, and each hop takes 1.5 round trips |
| | Periodic digests † | Traffic in the steady state |
| | Acknowledged pushes with one cursor for each link (chosen) | Constant state for each neighbor |
| Acknowledgements | The transport's † | A full mailbox can drop a message after it was acknowledged, and nothing would repair that |
| A branch's links | Both home relays, or also its origin directly † | Each doubles 8.4 kbit/s |
| Sequence numbers | A counter that the site relearns, as in OSPF † | After a lost disk, the far side of a split holds a higher number, and the older set would return |
| | The same, with the wall clock as a floor (chosen) | That needs a lost disk, a wrong clock and a split together |

## What failed

At first a branch without a home relay kept five random links for as long as those relays were dead, even after one of them had reached another relay.
With the five replicas dead, many branches have lost both home relays. Each change then arrived several times:

| 120 gateways, 10,000 routes | One site, kbit/s | 100 sites, kbit/s |
|---|--:|--:|
| All fallback links | 16.6 | 255 |
| Only the relay's, once it answers | 8.3 | 72 |

A long update that was in flight while its relay was paused stayed pending for 6 s after the pause, although the neighbor's hello had arrived. The likely cause is
that the transport took the pause for a round trip. The random test found it. A hello after an outage now replaces such a transfer.

## Measurements

`docs/design/routes.md` has those at 3,000 gateways. With 300 gateways, an earlier commit had nearly the same figures as with 3,000.
Its "branch" is one site, and each delay is the maximum over three withdrawals and all gateways.

`TestPromiseHoldsUnderRandomFaults` passed 100 seeds (`-route-seeds 100`) of splits, kills, restarts, empty disks, loss and reordering.

With real gateways and 100,000 routes, `pathmesh routes ADDRESS` takes 16 ms, the default list 37 ms, and the whole list 1.5 s.

## A withdrawal at a busy site

At 100 changes a second a withdrawal waited up to 400 ms for its batch, against a target of 200 ms at the sites with flows to it. Those marked † were rejected by arithmetic.

| Option | Verdict |
|---|---|
| Shorter batches † | Each costs about 220 bytes. Even with delayed acknowledgements and routes as indexes, 10 kbit/s allows one in 130 ms, which leaves no time for the three links |
| Send every withdrawal to every peer with flows to the site † | 7 kbit/s more at each branch, and 30,000 packets a second from a hub |
| Branches subscribe to the prefixes that they use † | Traffic for each new prefix, and state at the hub |
| **A notice in answer to a packet for a withdrawn prefix** | Costs nothing without such packets. It reaches only the forwarder's flows |

| With notices | Without | With |
|---|--:|--:|
| Simulated, 3,000 gateways, 30 withdrawals in all phases of a batch: the slowest site | 460 ms | 50 ms |
| Real packets, no delay: the slowest of ten | 168 ms | 22 ms |

The real test starts each withdrawal a fixed time after a batch, so its first figure is not the worst case.

A notice first seemed to need a timeout, for a route that returns before it is signed. That would have brought a withdrawn route back whenever the relay was slow. The site now signs an unchanged set instead.

## Segments

One signature for all of a site's segments would make every branch receive them all, to verify it. So each segment is signed apart, and a hello lists the segments that its sender needs.
The receiver states them, because two gateways may have different versions. That also took the segment out of each route: 4 bytes instead of 5, and 7.6 kbit/s instead of 8.4.

## What the lab's checker found

Three random seeds broke its limits at first. In two, links were overloaded, and the checker had judged them with empty queues.
In seed 930024 a region's trunk passed a probe now and then, but no update. Its branches took their relay for reachable, and a route did not reach a neighbor in the same region for 30 s.
A link now counts only while it answers, and one fallback is drawn from the region. A first announcement also took three trips on each link instead of one, because an empty database's cursor looked like an unknown one.

Of 36 further seeds, 931011 found an older fault. A reply to a hello, which stated no hold, was overtaken by the hello that took the link up. The relay then dropped a link that
the branch believed it held, and nothing would have renewed it. A hello with a lower serial number is now ignored.

## What stands in the way

- A Flow API client's packets cause no notice, so its withdrawals wait for the batch. Without any relay, a branch has about eight links, and so a multiple of the traffic; that was not measured.
- A gateway that is idle cannot tell that its relay's updates do not reach it, as long as some probes do.
- A branch whose relay dies learns nothing until it has noticed, about 1 s, or 2 s more and a handshake if both home relays are dead.
- The simulation charges no CPU time and has no queues. A relay sends one packet to each of its branches for a change, and 0.5 MB to each that starts with an empty disk.
  The lab's simulator has both, but was not run with 100,000 routes, and its flows do not go to learned prefixes.
- The stored routes lag: the copy in the runtime directory by about 0.3 s, and that on disk by 5 s, or by two minutes under constant change of 100,000 routes.
  After a restart or a reboot, a gateway uses that older state until a neighbor answers, and may close a flow that it considers misrouted meanwhile.
- There is no limit on the routes of all sites together, other than 100,000 for each permitted site. A receiver allows twice that over all segments.

## Independent, model-made review

A reviewer read `announce`, `rib` and the import, but not the hooks in steering, the flow table and the forwarder. It found no fault in the protocol, and these:

- Fixed: a learned prefix within a hub's summary took that hub's `cleartext_routes`, and routes in other segments were accepted.
- Fixed later: [bug 760](bug-760-summary-hides-learned-prefix.md).
- Fixed later: a gateway that joined a mesh of 3,000 announcing sites verified all their signatures in one step. An update now has at most 256, and damping scans its penalties only when one is due.
- Open: four quick losses of a LAN's carrier damp all of a site's routes for 30 to 60 s, even those that no other site has.
- Open: with `import_table: 254`, each read also lists the guard's own routes.
