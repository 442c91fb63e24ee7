# A modelled data plane

## Problem

The lab ran gateways without a data plane. With the forwarder, a branch sent 280 kbit/s of control traffic instead of 162,
and raised many more false alarms. So the lab's figures described a configuration that does not ship.

## Options

| Option | Verdict |
|---|---|
| Send every data packet through the simulator and the emulator | Not built. A branch has several times as many data packets as control packets, which already bound a run's size. |
| Compute the counters from the true loss when the gateway reads them | Not built. It would have no noise, no packets in flight and no silence on a dead path, which are what makes detection hard. |
| The sender draws its packets and ships them in batches | Not built. Traffic between hosts would follow the packet rate. |
| The sender announces its packet rate, and the receiver draws | Chosen. Every host has all link states, so only changes of flows cross threads and hosts. |

An announcement applies from the next step, which is in a later window, and the receiver sorts announcements by sender.
So the history does not depend on the number of threads.

In a process run the counts take the Flow API. A report is stored without a wake-up of the routing core.
A gateway compares its counts with its peer's, so a data plane that stops reporting would look like total loss: the core is detached from a reading after 500 ms.

## Figures

| Branch control traffic in `veltora`, 162 gateways, kbit/s | `none` | `model` |
|---|---|---|
| Simulated | 162 | 283 |
| Real processes | 162 | 286 |

Simulated at commit 3f12b19, 162 gateways, seed 1, one run each:

| Avoidable critical time, and critical p99 recovery | `none` | `model` |
|---|---|---|
| `uplink-failure` | 0.041%, 0.42 s | 0.038%, 0.49 s |
| `brownout` | 0.244%, 2.11 s | 0.193%, 2.24 s |

One second of one direction costs 15 µs for a voice flow and 0.5 ms at 1 Gbit/s (`BenchmarkFlowSecond`, a virtual AMD EPYC core).
A run of `uplink-failure` took 68 s instead of 32 s, but the model was only 12% of the profile. The gateways probe more, and estimate paths from more samples.

## Wrong guess

`JitterSum` was expected to match the links' true jitter at any rate. From about 1,000 packets a second it was 16% lower:
independent delays reorder packets, and those that arrive in succession have more similar delays. A forwarder on such a link would count the same, so it stays.

## On/off sources, priority queues and drifting clocks

Simulated, 101 gateways (`--scale 0.03`), seed 1. The first table is `uplink-failure`, with the change applied to every traffic class.

| Traffic | Branch control kbit/s | Avoidable seconds: critical | All | Of those, for a rate limit |
|---|--:|--:|--:|--:|
| Steady | 150 | 0.004 | 90 | 0 |
| Bursts of 1 s, pauses of 1.5 s | 224 | 0.06 | 89 | 0 |
| Bursts of 0.2 s, pauses of 1.8 s | 225 | 0.8 | 268 | 179 |
| Steady, clocks drifting by up to 500 ppm | 150 | 0.01 | 87 | 0 |

So steady sources understate control traffic by a third: probes replace the data in every pause.
Phases are a function of the flow's ID and the run time. Drawing them from the flow's start would need a message to the far end, which knows only the tuple.

In `priority-queue`, at build A, the queue kept every EF call within its SLA (0% avoidable, against 0.74% without it; both with rate control and redundancy disabled).
But 284 of 534 calls left the trunk in both runs, and 82 with the defaults: the selector did not see the difference.

The model has two queues, not one for each DSCP, and only critical inelastic flows may use the second. A rate limit then never spans two queues.

The forwarder marks the probes beside EF data, which the model did not. With that rule (`SelectControlQueues`), unmarked flows no longer see their own queue, and stay in it:

| Probes are marked | Goodput: `priority-queue` | With steady calls | Calls moved, of 534 (steady) |
|---|--:|--:|--:|
| Beside EF data of the last 0.5 s, as in the forwarder | 84% | 65% | 86 (16) |
| Beside EF data of the last 10 s | 77% | - | 52 |
| As the first, unless the path has a rate limit | 97% | 77% | 134 (62) |
| As the first, unless the path has unmarked data | 98% | 99% | 94 (86) |

None of those was kept. Since build B the receiver measures the overtaken queue from the data: 96% and 94%, with 23 (5) calls moved.

Builds A and B are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
