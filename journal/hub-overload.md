# Overloaded hubs

## Problem

All figures are simulated, one run each. Unless stated, they are from commit af0c3b9, before second paths.
`replica-power-loss` at 3,000 gateways had 146,472 violations, and its hubs averaged 83% of a core.
`--scale 0.15 --cpu-speed 0.15` reproduces that with 461 gateways. Counting two hubs' messages by type showed that the overload sustains itself:

- On a healthy network, a backlog of 42 ms at one hub raised its peers' requests from 200 to 10,800 a second.
  The run had 46 false failovers. Their dwell times are the likely cause of `herd`'s tail; the flows were not traced.
- While five data centers were dead, searches sent a remaining relay up to 8,500 leg queries a second. It stayed saturated to the end of the run.
- Behind a backlog of over 1.1 s, peers fail paths that deliver, and each move adds tests, searches and bindings.

## Tried and not merged

Commit b7b3e87, on the branch `hub-overload`.
A gateway that keeps reading late datagrams sets a bit in its probes (`probe/overload.go`). Both ends then probe at the normal rate
at most, and space idle tests and leg queries. A relay skips old queries, a hub spreads its notices, a late tick reads the clock for
each batch, and a late probe starts no early test on a path whose data is streaming. These were measured only together.

| 461 gateways | Before | After |
|---|---|---|
| Shortened `herd`: false failovers | 46 | 3 |
| Its critical p99. The fault lasted 30 s before and 14 s after | 25.9 s | 3.5 s |
| `replica-power-loss`: violations | 11,101 | 5,928 |
| Its acknowledged edits, of 88 | 8 | 51 |

## Why it was not merged

Rebased onto second paths, it failed `TestFlowsLeaveDegradedTrunkWithoutHerding` for one seed, and also its own test.
That slows a hub with 200 peers for 10 s, to half the speed that its packets need:

| | Without | With | Target |
|---|---|---|---|
| Bytes received during the overload, against before | 143% | 141% | Under 100% |
| Moves | 2,841 | 1,655 | 0 |

The cause was not found. The test may overstate the load: in both runs, the rate after the overload was about half of that before.

In `replica-power-loss`, the relay's backlog ends, but a restarted data center's does not. Its peers cannot hear the bit before their handshakes,
and the backlog passes 1.1 s first. Failure tests of paths in use (9,000 to 22,000 requests a second) and
repeated bindings (3,000 to 7,000) then sustain it; neither is limited. The run also gained 452 violations of `service_affinity`.
The scaled run exaggerates this, because the handshake budget does not scale with `--cpu-speed`.
Not built: limiting those two, and key exchanges and socket I/O on other cores.

## Smaller attempts

Simulated with 461 gateways, one run each, and a shortened `herd`. All are reverted, because each adds a kind of violation to `replica-power-loss`.

| | `herd` violations | Its critical p99, ms | `replica-power-loss` violations | New kinds |
|---|--:|--:|--:|---|
| Unchanged | 1,894 | 12,455 | 10,330 | |
| Spread notices, and delay tests on streaming paths | 0 | 631 | 9,833 | P4, 5 |
| Also limit failure tests and bindings, and skip stale leg queries (`20d4bc4`) | 0 | 982 | 10,081 | P4, 9; `failover`, 1 |
| The overload bit (`c259fc6`) | 0 | 594 | 10,287 | P4, 17 |

The first attempt is the one to finish, after tracing its P4 violations.
