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

`docs/design/routes.md` has those at 3,000 gateways. With 300 gateways and 100,000 routes they were the same but for 9.3 and 69 kbit/s, and 160 ms without relays.
The benchmark's delay for a withdrawal at a busy site was 70 ms, but it is one sample that happened to meet a batch's end: the bound is 400 ms more.
Its "branch" is one site, and each delay is the maximum over three withdrawals and all gateways.

`TestPromiseHoldsUnderRandomFaults` passed 100 seeds (`-route-seeds 100`) of splits, kills, restarts, empty disks, loss and reordering.

With real gateways and 100,000 routes, `pathmesh routes ADDRESS` takes 16 ms, the default list 37 ms, and the whole list 1.5 s.

## What stands in the way

- **Misses.** A withdrawal at a site that changes 100 routes a second waits up to 400 ms for its batch, against a target of 200 ms. A batch costs 220 bytes, so the
  interval cannot halve within 10 kbit/s. Without any relay, a branch has about eight links, and so a multiple of the traffic; that was not measured after the change above.
- A branch whose relay dies learns nothing until it has noticed, about 1 s, or 2 s more and a handshake if both home relays are dead.
- The simulation charges no CPU time and has no queues. A relay sends one packet to each of its branches for a change, and 0.5 MB to each that starts with an empty disk.
  The lab has no `announce` and `withdraw` events and no checker for this promise yet. Its processes share one network namespace, so they need a table each.
- The gateway reads the whole import table at each change, which is most of the 97 ms with real packets. Applying the notifications would end that.
- The stored routes lag: the copy in the runtime directory by about 0.3 s, and that on disk by 5 s, or by two minutes under constant change of 100,000 routes.
  After a restart or a reboot, a gateway uses that older state until a neighbor answers, and may close a flow that it considers misrouted meanwhile.
- There is no limit on the routes of all sites together, other than 100,000 for each permitted site.

## Independent, model-made review

A reviewer read `announce`, `rib` and the import, but not the hooks in steering, the flow table and the forwarder. It found no fault in the protocol, and these:

- Fixed: a learned prefix within a hub's summary took that hub's `cleartext_routes`, and routes in other segments were accepted.
- Fixed later: [bug 760](bug-760-summary-hides-learned-prefix.md).
- Open and unmeasured: the core's longest step. A gateway that joins a mesh in which 3,000 sites announce verifies all their signatures in one, about 0.2 s by estimate.
  A cap on the signed records of an update would bound it. Damping also scans all its penalties at each announcement.
- Open: four quick losses of a LAN's carrier damp all of a site's routes for 30 to 60 s, even those that no other site has.
- Open: with `import_table: 254`, each read also lists the guard's own routes.
