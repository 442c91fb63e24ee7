# A crash after a move

## Problem

A restarted owner recovers its flows from the remote sites' bindings. In 255e171 a move took effect at once and its binding followed, so a crash in between returned the flow to its previous path, which P5 counts as a change. A directed test showed that in 35 of 35 trials with 300 ms of delay on the new path.

## Options

Only the last was built. The others were rejected on paper.

| Option | Cost | Survives |
|---|---|---|
| A journal in the runtime directory | No delay | A crash, but not a reboot |
| A synchronous disk write for every move | One or more `fsync` calls in every failover, behind any other write | A reboot, but not a lost disk |
| Announce the intended path ahead | Messages for moves that never happen | Little: the remote site still does not know whether the move was made, and a failover has no time to announce |
| **The move takes effect once the remote site has acknowledged it** | The remote site changes half a round trip after the decision, as before, and the owner a whole one after it. So both ends have recovered half a round trip later | Everything but the loss of both ends |

## Cost

Simulated, 162 gateways, at ed92383: `pathmesh-lab run SCENARIO --simulate --scale 0.05 --seed N`. All 12 runs were valid and kept the promises. Figures are for critical flows.

`uplink-failure` has three failures. "At once" is the same build with the move completed where it is decided.

| Seed | Move | Median recovery (ms) | p99 recovery (ms) | Avoidable flow-seconds |
|---|---|---|---|---|
| 1 | at once | 134, 211, 136 | 330, 310, 166 | 24.5 |
| 1 | acknowledged | 147, 224, 138 | 492, 399, 237 | 27.7 |
| 2 | at once | 149, 221, 134 | 311, 302, 311 | 26.5 |
| 2 | acknowledged | 166, 241, 133 | 391, 304, 518 | 29.3 |
| 3 | at once | 133, 200, 131 | 185, 358, 196 | 21.7 |
| 3 | acknowledged | 148, 226, 129 | 207, 379, 198 | 23.6 |

The median rises by 12 ms on average and the avoidable time by 9% to 13%. Each failure has 36 to 68 such flows, so the p99 is the slowest one; it rises by 2 to 207 ms.

`failover_delay` is the price of not resetting connections in a short pause. In `dark-datacenter`:

| Seed | `failover_delay` | Flows | Median recovery (ms) | p99 recovery (ms) | `failover_wait` (flow-seconds) | Avoidable flow-seconds |
|---|---|---|---|---|---|---|
| 1 | 250 ms | 110 | 336 | 387 | 26.0 | 11.2 |
| 1 | 3 s | 110 | 3,134 | 3,222 | 281.7 | 21.2 |
| 2 | 250 ms | 75 | 329 | 388 | 18.5 | 8.1 |
| 2 | 3 s | 75 | 3,116 | 3,208 | 192.6 | 12.4 |
| 3 | 250 ms | 107 | 330 | 1,180 | 25.8 | 14.8 |
| 3 | 3 s | 107 | 3,126 | 4,271 | 273.8 | 18.9 |

## Moves that cannot wait for an acknowledgement

The first version let a move take effect unacknowledged in three cases. The strict checker then found crashes that undid one, in seeds 79 and 81 of `random`.

**The default path.** P4 moves the flows of a gateway that is cut off, so no acknowledgement can come. The first plan was to record each such flow on disk and prefer the record to the hand-back. But both failing seeds lose the disk, and the remote site cannot tell an owner that was cut off and then crashed from one that only crashed. Holding such flows until 30 s after the start would be right, but is an outage.

What works is an asymmetry: this move respects the dwell time. If the dwell time is still running at the remote site, the flow did not make it. If it has expired, the flow is either on the default path or free to move there. So restoring it on the default path is right in both cases, with no record of single flows. Doing that at every restart would bind all flows to the default path for 30 s, so a small journal says for which sites and policies it is necessary, and only a lost disk applies it to all. The remote site supplies the default path then, because an empty disk has only the genesis version.

A disk that failed to write the journal kept the previous one, which then looked current. A marker in the runtime directory is now set before each write and cleared after it, and a journal with a set marker counts as lost. That covers a crash, but not a reboot.

**A new version.** A pending move was completed early so that it would not take effect under a superseded version. It now takes the new version when it completes. If that version forbids the path, nothing in the flow table is right: completing the move later breaks P2, and reverting it may be a second change at the remote site. That case still completes early. Closing it means delaying the version until the acknowledgement.

**A timeout.** Leaving the move pending for ever would apply an outdated measurement after a partition, so it is reverted. A reverted move emits no event at the owner, so it keeps the version that the owner last reported; in seed 8 the two ends had kept different versions for good.

## Dwell time of a restored flow

Every restored flow used to start a full dwell time, in which leaving a dead path needs the slower verdict `failed`. The age of the binding at the remote site is not enough to do better: if the acknowledgement was lost, the restoration is itself the move. So the owner confirms each move with a routine record that holds the remaining time, and only an unconfirmed move starts a full dwell time.

## Restoring the flows of a service

A site that a flow has left can hand back a stale binding, so every restoration waited for all sites of the service, for up to `failover_delay`, and so did every new tuple. One dark data center thus stopped a rebooted branch's payments for 3 s, or for an hour at the largest setting. The journal now names the sites that may hold stale bindings, and the hand-backs of all others are restored on arrival. A new tuple waits at most 1 s, unless its first TCP segment shows that the connection is older than the restart.
