# The cost of a wake-up

## Problem

A branch may use 0.7% of a core. It sends and receives about 300 packets a second, and waking an idle process on a virtual core costs about 200 µs.
A Go process can also wake several threads for one event:

- A blocking system call keeps its processor busy until the monitor thread (sysmon) takes it away.
- Any ordinary system call wakes a sleeping sysmon, which then polls every 20 µs until the process is idle again.
- sysmon sleeps only until the next Go timer, so a timer wakes two threads.
- With several processors, making a goroutine runnable wakes another thread to look for work.

The floor is one thread sleep per tick, API request and urgent packet.

## Design

The loop parks in the runtime's poller on a nested epoll descriptor, which holds a `CLOCK_BOOTTIME` timerfd, an eventfd and the urgent sockets.
Routine sockets share the port (`SO_REUSEPORT` and a classic BPF program on the first byte) and are in no poller.
UDP I/O, clock reads and API socket I/O are raw non-blocking system calls. A branch has one processor.

An instrumented build counted 23.6 wake-ups of the loop a second (20 ticks, 3.4 for I/O, 0.2 for probe deadlines), and the kernel counted 26.2 sleeps over all threads.
The difference is probably HTTP/2 frames that do not reach the loop.

## Method

Real processes under `pathmesh-lab up` with `veltora`, on 10 of 32 virtual AMD EPYC cores; other work loaded the rest heavily.
Variants ran side by side in one cluster, each on a share of the branches, through `--gateway-binary`. CPU is from `/proc/PID/task/*/schedstat` over 20 s.

## What each mechanism gains alone

One run of 310 gateways, 44 to 54 branches per variant. The cluster was in the overload described below, so the absolute figures are high, and most packets were urgent, which understates the gain of routine sockets.

| Variant | CPU, % of a core | Thread sleeps/s | Threads |
|---|---|---|---|
| As built | 2.13 | 139 | 6.2 |
| Ordinary system calls for UDP, the clock and the timer | 2.61 | 384 | 6.6 |
| `GOMAXPROCS=10` | 2.39 | 185 | 11.5 |
| Every packet wakes the loop | 2.38 | 170 | 6.2 |
| Package `net` for API connections | 2.28 | 153 | 6.4 |

## Tried and not adopted

Two runs of 130 gateways with idle cores to spare, 27 to 33 branches per variant. Sites differ in uplinks and traffic, so differences under about 8% are noise.

| Variant | CPU, % of a core | PSS, MB | Verdict |
|---|---|---|---|
| As built | 0.66, 0.61 | 7.6 | An earlier run gave 0.73. |
| Read urgent sockets only when epoll reports them | 0.72, 0.61 | 7.7 | No gain from three fewer system calls per wake-up. |
| Pin each process to one core | 0.71, 0.63 | 7.7 | No gain. |
| Collapse the heap into huge pages (`MADV_COLLAPSE`) | 0.65, 0.55 | 10.3 | Lowest in both runs, but it costs 2.7 MB and depends on the runtime's heap layout. Worth another look if memory allows. |

Not built: delaying urgent wake-ups to merge them. All I/O wake-ups together are 14% of the total, and the delay would add to recovery time.

The remaining profile is flat: 41% kernel (18% sending, which on loopback includes delivery; 11% sleeping and waking; 8% receiving), 20% handling packets and 17% `Advance`.
Trivial look-ups lead the user-space samples, which suggests cache misses after each sleep rather than computation.

## Cache misses

With 1,506 processes every gateway is cold when it wakes. A pointer chase through 2 GB takes 590 ns a load on this virtual
machine, and 373 ns with huge pages. A branch's 0.6% of a core is therefore about 10,000 misses a second, or 33 a packet.

The two rejections above came from too small a cluster. These variants ran side by side among 910 processes on 22 cores,
180 or more branches each, which resolves about 2%. Each pair is from one run, in % of a core.

| Change | Without | With | Verdict |
|---|---|---|---|
| 100 ms tick | 0.714 | 0.533 | A setting. A wake-up costs 180 µs |
| Huge pages for the heap's growth (`MADV_HUGEPAGE`) | 0.689 | 0.623 | Adopted; about 4 MB |
| Also collapsing the existing heap | 0.623 | 0.609 | Rejected: 30 ms more at the start |
| Huge pages for the program's code | 0.584 | 0.582 | Rejected |
| Reading urgent sockets only when epoll reports them | 0.683 | 0.661 | Adopted |
| Probing all paths to a peer in one tick | 0.695 | 0.683 | Adopted. The control group also received aligned probes, so this understates it |
| Sample windows inside the monitor | 0.699 | 0.689 | Rejected: within the noise |

[transport-cost.md](transport-cost.md) and [edit-cost.md](edit-cost.md) have the other layers.

## Wrong guess: overload ends by itself

310 gateways on those 10 cores stayed at about 2% each in both runs that were tried. The likely cycle is that late ticks look like missed probes, whose checks are urgent and make more ticks late.
Each branch sent 493 packets a second, 352 of them urgent, against 153 and 1.2 with cores to spare. That led to the probe budget (`internal/probe/budget.go`), which all branch runs here predate.

## Hub

`go test -run '^$' -bench Hub -benchtime 20x ./cmd/pathmesh` runs one real hub process against 3,000 routing cores that share the benchmark's process. One run:

| Packets/s | CPU | PSS | Threads | All peers back after SIGKILL |
|---|---|---|---|---|
| 49,100 | 37% (target 25%) | 77 MB | 11 | 8.7 s (target 3 s) |

Wake-ups are negligible here. A packet costs 7.5 µs: 48% is `sendmmsg`, 9% `recvmmsg` and the rest the core. Delivery to the receiving socket, which loopback charges to the sender, is 21% of the total.
[hub-load.md](hub-load.md) has the causes of the slow restart and later figures.
