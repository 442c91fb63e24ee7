# CPU time in the simulator

## Problem

`herd` with 3,000 real processes on 60 machines gave 0.151% of avoidable critical time and a critical p99 recovery of 10.5 s.
The simulator said 0.036% and 0.49 s. There a hub answered any number of probes and handshakes at once.

## Options

- **Charge the measured time of each call.** It would follow the code, but a seed would no longer reproduce a run. Not built.
- **Charge fixed costs for counted events.** Deterministic, and blind to the core's own computation. Chosen.

A whole wake-up cannot run at one instant with a clock that advances inside it: decisions would be recorded earlier than the gateway
made them, and the dwell check has no tolerance in a simulation. So a wake-up is a series of steps, one for each batch of packets, as in the daemon.

## Costs

| Event | Cost | Source |
|---|---|---|
| Wake-up after a long sleep | 160 µs | 180 µs for a tick among 910 processes ([wake-up-cost.md](wake-up-cost.md)), less that tick's own steps and events |
| Sending, receiving a packet | 9 µs, 4 µs | A hub's 6.3 µs a packet ([transport-cost.md](transport-cost.md)), divided by its profile |
| One end of a handshake | 275 µs | Half of `BenchmarkHandshake` |
| Flow event | 3 µs | 351,000 streamed opens a second ([flow-api.md](flow-api.md)) |
| Wake-up after a short sleep; a step | 10 µs plus a twentieth of the sleep; 2 µs | Estimates. With the full cost, a hub would spend most of its time waking, which its profile rules out. |

They were set before the comparison with real processes in [the manual](../docs/lab/simulator.md#cpu-time), and not adjusted after it.
Hubs agree within 9%. Branches agree within 6% at 162 gateways, and are 22% too high at 608.
The real runs without a data plane used commit 255e171.

## Effect

Simulated at commit 3f12b19, seed 1, one run each. `--cpu-speed 100` stands for the previous simulator.

| Scenario | Gateways | Data plane, CPU speed | Avoidable critical | Critical p99 |
|---|---|---|---|---|
| `herd` | 3,000 | `none`, 100 | 0.038% | 0.51 s |
| | | `none`, 1 | 0.078% | 16.7 s |
| | | The real processes above | 0.151% | 10.5 s |
| `uplink-failure` | 162 | `none`, 100 | 0.040% | 0.43 s |
| | | `none`, 1 | 0.041% | 0.42 s |
| `brownout` | 162 | `none`, 100 | 0.171% | 2.18 s |
| | | `none`, 1 | 0.244% | 2.11 s |

The guess was that a hub saturates during the event. But the busiest one averaged 38% of a core, and the three slowest flows had another cause.
They had moved for `lower_cost` at most 1.5 s before the event or just after it began, and waited out their dwell time on the degraded trunk.
Warmup had 501 such moves, against 4 with free CPU time. Presumably a hub's milliseconds of send queue look like a difference between paths.
Whether the real run's tail had the same cause was not checked.

## Agreement in release 0.2

`cpu_percent`, simulated and with real processes on 32 shared virtual AMD EPYC cores, in one run of `veltora` each:

| Gateways | Data plane | Mean branch: simulated, real | Mean hub | Busiest hub |
|---|---|---|---|---|
| 162 | `none` | 0.56, 0.56 | 2.39, 2.32 | 3.47, 3.80 |
| 162 | `model` | 0.98, 0.93 | 3.22, 3.24 | 6.05, 6.07 |
| 608 | `none` | 0.57, 0.46 | 4.29, 4.23 | 8.17, 8.20 |

## The hub load was a poor model

`peering-failure` at `--hub-load 20000` had thousands of violations, which looked like a collapse of the search. Most of that load was the model's own. `9673c2c3` corrects three things:

| Fault of the model | Evidence |
|---|---|
| The cost of a sleep was multiplied too, although a hub with more peers sleeps less | A hub spent 66 of its 120 CPU seconds on it |
| Probes between relays were multiplied, although they are as many in any mesh. A lower factor made up for that, and understated the branches' packets by two thirds | The count of messages by sender |
| A flow event cost 3 µs | The hub benchmark's `churn` takes 7 µs with the report to the client |

With four cores and seed 2, that scenario then had no violation at a load of 10,000. At 20,000 it still breaks; see [limits](limits.md).
The proxy now errs on the other side: for 760 gateways it gives a hub 33% of a core, and a simulation of that size 16%.
It is useless for edits, because it multiplies the operators' requests. Suite results from before that commit are not comparable under a hub load.

Two errors remain. Relayed packets count as packets between relays, so the proxy understates a storm of them. And all 7 µs of a flow event are charged to the core's thread, although a real one takes 4 and the API's goroutines the rest.
Dividing them so cut the violations of `main-job-busy --scale 0.034 --hub-load 3000 --seed 2` from 9,422 to 232, the earliest in the cold start. That change was not merged, because it shifts every seed of the regression tests.
It has been [since](many-flows.md#the-simulators-costs).
