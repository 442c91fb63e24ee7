# Judging a history

## Problem

A full-size `herd` run has 940,000 flows and 13.2 million counted flow-seconds, on links whose queues change up to
every 10 ms. Recovery targets are a few hundred milliseconds, so times must be exact to about 1 ms, and the routing
algorithm is tuned from the report, so the analysis must take seconds.

## Options

| Option | Cost | Result |
|---|---|---|
| Evaluate every flow on a 1 ms grid | 1.3 × 10¹⁰ path evaluations (computed, not built) | Too slow. A 100 ms grid is affordable but as coarse as the figures that it measures. |
| Replay the network and evaluate the flows on each link that changed | Every trunk changes ten times a second, so at least 1.3 × 10⁸ (computed, not built) | Sequential in time, and the promise checks also look back 3 s from arbitrary instants. |
| Per-link timelines with range bounds, and bisection | Measured below | Chosen |

The chosen design keeps one `underlay.Network` for each distinct set of faults, and a timeline of queue states for
each link. For a flow and an interval it computes the best and the worst possible quality. If both get the same
verdict, the interval is done; otherwise it is split at a link's change. A healthy flow costs one evaluation for each
fault period, results are exact, and flows are independent, so they run in parallel. A property test compares the
bisection with a plain replay at every change.

`cost_ratio` cannot be bounded this way, because it needs the best of several hundred paths and a cost expression
need not be monotonic. It is sampled at about 100,000 evenly spaced points, which is still about half of the CPU time.

## Measurements

Simulated `herd`, 3,000 gateways, `conventional` (104,000 moves, 53 s of overload), on 10 virtual AMD EPYC cores of a
shared machine, three runs of `go test ./internal/lab/report -bench StoredRun -run-directory DIR`:

| Step | Time |
|---|---|
| Check the promises and compute all figures | 3.3 to 3.4 s |
| Write the history (91 MB), concurrently with that | 1.3 to 1.5 s |
| Read it back | 3.8 to 4.5 s |

The P4 check needs to know when each tunnel last delivered a packet. One record for each packet would be about 10⁸
records. The recorder merges packets into periods instead, which take 16 MB of that history.

## Process runs have many more epochs

An epoch is a period without any change of a fault, a process or a policy. A simulated kill of 53 sites begins one epoch,
and a real one begins 53. Each epoch repeated the search of every relayed path for each site that was cut off, so
simulated histories hid the worst case. Only link faults and relays change the paths between two running sites, and
reachability is now cached across all other changes.

One simulated history of 3,000 gateways: 40 s, 70 edits, 848 sites cut off while 111 are killed or paused. For the second row,
each site's process changes were shifted by a different number of nanoseconds. Single runs on a loaded machine; the reports are identical.

| CPU time to check and compute all figures | Before | After |
|---|---|---|
| Simultaneous process changes | 18.6 s | 12.8 s |
| Staggered process changes | 381 s | 16.3 s |

Memory was left alone: that history takes 191 MiB, and the process peaks below 0.8 GiB.

## Wrong guesses

The first checker passed all its constructed histories. Seeded random fault schedules then showed where it demanded
more than the promises do:

- **P3 on paths.** It required only that the path had been dead for 3 s. In seeds 19 and 84 two different faults
  overlapped, and in 84 a real round trip completed between them. The promise counts from one link's onset.
- **Isolation.** Any site that a gateway had ever heard, and any replica, counted as reachable. After a restart,
  behind NAT with no relay, or behind 10 s of delay, they are not.
- **Delay steps.** Delivery was taken to be a probability. When a fault adds 10 s of delay nothing is lost, but
  nothing arrives for 10 s, and no gateway can tell that from a failure. That interval now counts as one, if it is
  at least 1 s long. Counting every round trip over 2.5 s as failed was rejected: a slow link is not a dead one.
- **Final configuration.** Three running replicas counted as a quorum. In seed 457 they had all rebooted and a fourth
  was paused, so none could vote or publish the last edit.
- **Restored bindings.** A source that moved a flow and was killed before the binding arrived gets the older path
  back. That counted as a second move.

What remained in seeds 1 to 200 and in the built-in scenarios were faults of the gateway: a 2 s stall after a lost
handshake confirmation and a late handshake after a repair (P6), an unchecked default path while handshakes were
arriving (P3), and a failure verdict on a 767 ms step in delay (P5).

## Consequences of the report's definitions

- A refused flow is out of SLA for its whole planned life, and that time is avoidable once its destination is back.
  With the first selector (simulated, 310 gateways, seed 1) this was 92% of the critical avoidable time of `split`.
- A dead path has 100% loss, so a short failover adds much to `cost_ratio`. Compare that figure on runs without
  failures, or use an event's `settled_cost_ratio`.

## Survivors of a double kill

A process run of `process-faults` (310 gateways) counted 338 flows as unrecovered after two replicas were killed, and
the simulation counted none. The guess was that the metric ignored whether a path survives. It did check, but at the
flow's onset. Real processes stop one after another, so when both sites of a service are killed, the second survives the
first for about a millisecond. The same error gave a flow whose source stopped just after its destination a recovery
time of that millisecond, which lowered percentiles. A path must now survive until all simultaneous faults have taken effect.

`veltora` at scale 0.1, with `dc-midwest` and `dc-europe` killed for 5 s:

| Run | Samples | Unrecovered | p50 | p99 |
|---|---|---|---|---|
| 310 processes | 429 | 314 | 5,001 ms | 5,001 ms |
| The same history, judged after the fix | 102 | 0 | 453 ms | 652 ms |
| Simulated, before the fix | 99 | 0 | 418 ms | 604 ms |

## Time of a check in release 0.2

`check` of a simulated `split` run with 3,000 gateways takes 2.5 to 2.6 s and 0.95 GB on 32 virtual AMD EPYC cores.
