# Checkers without exemptions

## Problem

Both checkers reported no violation on `255e171`, yet an outside audit broke five of the promises as they are worded, most on every seed.
Each of those cases had an exemption in both checkers, added after a violation that had seemed too much to demand
([audit.md](audit.md) lists them). The random schedules also drew each fault independently, so they almost never gave a lost disk
in a split, or a crash within a second of a move.

## What changed

| Rule | Before | Now |
|---|---|---|
| Version of a decision | Provisional decisions were skipped | All count. After a lost disk, the first one also needs a reachable quorum and every earlier acknowledged edit |
| Edit on a minority side | Only not acknowledged | Refused from 1 s after the split. Reachability counts both directions |
| Edit with a steady majority | No rule | Not `unknown` (the lab's checker only) |
| Failed link | One instant of isolation in the last 3 s excused a placement, and replicas were no contact | Only an isolation between request and reply does. The lab's checker now also demands the 10 s of silence |
| Dwell after a crash | A return to the earlier path was no change | It is one |
| Dwell and delay | A 1.1 s step counted even if it ended after 100 ms; in the audit, so did any steady round trip over 3 s, and reordering | Only 1.1 s without a possible round trip |
| Binding after a restart | Counted from the gateway's first packet, however late | From 2 s at the latest, unless a NAT is on the tunnel |
| Failover | The audit allowed 5 s, or 25 s if not critical, and only with a fault-free tunnel to a hub. The lab had no rule | 3 s, for any alternative that delivers |
| Service affinity | No rule | The site was unreachable for `failover_delay` |
| Stalls | Excused checks passed below 10% of stalled time, and a hub's own backlog excused too | One undecided check makes a run inconclusive; a backlog is no stall |

## The new rules on the old behavior

Simulated `random` seeds 1 to 100, with the new combinations, on the routing and replication code of `255e171`:

| Promise | Checks | Violations | Seeds with one |
|---|--:|--:|--:|
| `edit_durability` | 5,482 | 209 | 34 |
| `version_order` | 456,183 | 475 | 49 |
| `failed_link` | 286,864 | 14 | 8 |
| `measurement_age` | 359,022 | 26 | 5 |
| `dwell` | 124,965 | 16 | 5 |
| `symmetry` | 352,948 | 1 | 1 |
| `failover` | 150,060 | 439 | 46 |
| `service_affinity` | 20,236 | 10,642 | 90 |

One audit of the release's binaries (21 real processes, seed 1, no stall) had 304 violations: 239 of `service_affinity`, 55 of
`version_order`, 5 of `lost_disk`, 3 of `failover` and 2 of `failed_link`.

The directed tests, on 14 real processes of the release (`go test ./audit -binary-directory DIR`), all fail:

| Test | On `255e171` |
|---|---|
| Lost disk | 6 of 6 gateways, two of them replicas, placed a flow on the forbidden transport under version 1: after 2 s among lagging peers, after 5 s when cut off |
| Reboot without replicas, the control | It routes, under the right version, but after 3.3 s instead of 2 |
| Crash after a move | 3 of 3 flows returned to their earlier path |
| End of an isolation | 9 of 9 gateways started a flow on the dead uplink |
| Outbound split | 4 of 4 edits were `unknown` after 4.5 s |
| Delayed alternative | 12 of 20 flows stayed over 3 s on the dead path, the last for 18.2 s |
| Pauses of a service's site | 4 of 5 flows changed site in a pause of 300 ms, and the fifth in one of 1.5 s |

## What the new rules still find

After the first fixes, the seven directed tests pass. These are simulated `random` seeds 1 to 300 on `e440fb8`, and audits 1 to 9 of 21 real processes.

| Rule | Seeds | What happened |
|---|---|---|
| `failover` | 90 simulated, and 8 of the 9 audits | Most flows leave after 3.2 to 3.8 s. Some stay for 4 to 12 s: after a restoration, after a total outage, or when only a relayed or cellular path is left |
| P5 | 79, 81, 108, 166, 222, 253, 281 | In the two that were traced, an owner that was cut off moved to the default path without an acknowledgement, and a crash undid that |
| `service_affinity` | 156, 251, 258, 270, 285; audit 8 | A flow left a site that a path still reached. In the audit both ends crashed, and the flow came back from a site that it had left |
| P1 | 265, 272 | An edit was `unknown` 1.2 s after an inbound split, and another while four replicas stayed connected |
| P3 | 78 | A gateway that reached only a replica, which it does not probe, took the default path unchecked |
| P4 | 222 | A hub in an outbound split took it unchecked, although packets still arrived |
| P6 | 8 | A move and its reversal were both in flight. The owner reported neither, so its client kept an older version than the peer |

The two new mutants, and the two that changed with the confirmation of a restart, were caught. The other mutants were not run again.

## Wrong guesses

- **A step in delay must have lasted 1.1 s before the move.** That flagged moves 0.7 s into a step of 7.7 s (seed 85). But no round trip
  could complete for 1.1 s from that onset, so the path had failed. A gateway that fails paths too early shows on shorter steps.
- **The owner makes a move first.** The fix for crashes stores a move at the destination first. The dwell rule then looked for the cause
  after the move, the age rule took the acknowledgement's round trip for an understated age, and the audit's `symmetry` took a move in
  flight for a late binding (197 false violations in three runs). All three now accept either order.
- **The directed test of failover passed on the release**, although flows stayed for up to 18 s. The check wanted a fault-free
  alternative, and this one had 20 ms of added delay: the very case. Running every new test against the old binaries found that.
- **Only a fault can add a step of delay.** In the `bufferbloat` family a deep buffer added 1.3 to 2.1 s within about 100 ms, and 32 of 46
  reported violations of the dwell time, in four seeds of 40 gateways, were true silences. The rule now reads the queues too.
- **A path has recovered when its outage ends.** One with a round trip of 8 s stays silent for 8 s more (audit seed 5).
- **Every restoration concerns a connection.** A site that missed a close hands the flow back after its owner's crash. The audit took
  that for a change of site, although the client had closed the flow up to 33 s earlier.
- **Ground truth knows what is reachable.** It models no NAT mapping, so a binding seemed late on a tunnel whose hole was not yet punched
  (seed 247), and a site that returned for 8 ms, less than a round trip, seemed to end its outage (seed 158).
- **A baseline must pass too.** `conventional` needs about 4 s to fail over by design. Its violations of the two new rules are
  reported as informational, or no comparison would have figures.

## Four rules that demanded more than the promises

- **P5 after a restart (seed 85).** A restarted gateway restored a flow on a path with a round trip of 15 s, and left it 2.1 s later.
  No round trip of the new process could complete for 15 s, so by the promise's words the path had failed. The gateway also cannot tell that path
  from one that is dead outbound, which `failover` makes it leave within 3 s. The rule now counts the first round trip after a restart, if it takes 1.1 s or more.
  Counting the downtime too was rejected: every move within 3 s of a restart would pass, even off a healthy path of 20 ms.
- **P4 across a pause (seeds 23 and 307).** A gateway decided a move on fresh samples, the destination made it, and the gateway was
  paused for 15 to 26 s before it read the acknowledgement. P4 is about the decision, and P5 forbids undoing the move. The age now counts up to the
  pause, but only if the history shows the destination's binding before the pause ended.
- **P3 and a NAT (seed 51).** A tunnel into a NAT counts for 10 s after its last delivery, but the rule tested that only at the start of a
  flow's wait. The relays were down and both ends were behind a NAT, so for the whole wait the replica received nothing. Both ends of the wait now count.
- **P5 at a site that missed a close (seed 198).** A flow left hub-r2 in a partition, and returned when its second site had failed. The source crashed
  before it reported that move, so the rule judged hub-r2's obsolete path. It now judges the path that the source was on.

## Second pass: the exemptions that were left

The promises now name the few cases that no gateway can decide, and build A removed the other exemptions from both checkers.

| Rule | Before | Now |
|---|---|---|
| Restoration | Escaped P2, P3 and P4 | A decision, unless the peer was using its paths |
| Move | P3 skipped its first path; P4 and P5 accepted the time of the decision | Every added path, when the owner reports it |
| P5 | A queue that rose 1.1 s within 100 ms, or a dropped path, excused a move. The audit accepted any failure since the peer's last change | Only a true gap of 1.1 s, on a path that the flow has, in the last 3 s |
| `failover` | Any pause restarted the count; a tunnel into a NAT had to be open; every earlier policy had to permit the path | Pauses up to 1 s are subtracted; only two NATs excuse; the owner's version decides |
| P6 after a restart | No limit behind a NAT | 2 s |
| Final configuration | Counted running replicas, so seed 414 looked like a lost edit | Counts connected ones. A random run heals 31 s before its last edit |

On the gateway of that commit, the first rule failed 21 of the first 40 random seeds: a gateway with a lost disk restored flows on an unprobed default path.

**Two sentences of P5 overlap.** A return to an earlier path after a crash is a change, but a restoration on the peer's paths is none. Both apply if only the
owner had made the last move. With a lost disk P2 permits nothing but the peer's paths, so the second sentence wins. With an intact disk the first does.

Wrong guesses, each found by a false violation:

- **Every change to the default path needs 10 s of silence.** Only an unchecked one does. P4 does not forbid one that has answered.
- **A preferred default path counts up to a round trip of 2.5 s** (seed 2024). Then every dead one would delay a new flow by 2.5 s, and P3 lets it wait one round trip.
- **A NAT that passed a packet 10 s ago is open** (seeds 47, 2075, 2076). It is, but a sender that has restarted no longer knows where.

## Allowances that path groups and standbys had added

| Allowance | Now |
|---|---|
| A placement after a reboot counted as a restoration if it had the peer's paths | The gateway reports which it was. A placement is a decision under P2 to P4 |
| Any reopened tuple could take an unchecked default path | Only a placement |
| A reopened tuple could wait 3 s plus the failover delay | The longer of the two. That exposed random seed 1000451 |
| A binding counts for one round trip after its site stops | Stays, because the answer may be in flight. It now covers only reported restorations |
| A move that never reached the peer is undone by a reboot; a flow that nobody holds is new | Both are in P5. The first now covers a change of site too (seed 1000531) |
| Two NAT rebinds restored the port, so the history could not date the gap, and `failover` assumed none | The history compares addresses, which differ after each rebind, so the gap is exact |
| A standby was down after 5% loss or 100 ms of added delay at any time since it was chosen | Under 50% delivery or a rise of 100 ms, in the last 10 s |
| Any overloaded link suspended the 1 s of `routes` | Only a link between the two sites and the relays |

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
