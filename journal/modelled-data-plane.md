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
