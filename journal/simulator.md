# A parallel, deterministic simulator

All figures are simulated. Unless stated, they are from 32 virtual AMD EPYC cores that were shared with other jobs (load 10 to 50).
Wall times varied by 30% between equal runs, so CPU time is the better guide.

## Problem

The routing algorithm has to be tuned at 3,000 gateways. That costs about 8 CPU-seconds per virtual second,
so one thread is far slower than real time. A violation is only useful if its seed reproduces it.

## Windows

A conservative parallel simulation needs a minimum packet delay, and the link model has none: delays are normal,
floored at zero. Raising short delays to the window would bias every latency measurement. Instead a packet keeps its
exact arrival timestamp and only becomes *readable* at the end of the window in which it was sent. Gateways measure
with timestamps, and routine packets wait for a tick anyway, so only urgent packets on short paths are late.

That rule also makes scheduling irrelevant. A sender pushes onto the receiver's lock-free stack; whether the receiver
sees the packet in this window has no effect, because it is not readable yet. There are no shards and no exchange phase.

Effect of the window, at 100 gateways, seeds 1, 2 and 3:

| Window | `uplink-failure`: avoidable critical flow-seconds | `process-faults`: propagation p50 (ms) |
|---|---|---|
| 0.5 ms | 17.0, 17.1, 14.5 | 23.4, 25.4, 25.9 |
| 5 ms (default) | 15.8, 17.7, 13.4 | 30.4, 26.5, 26.2 |
| 10 ms | 15.1, 18.1, 13.7 | 33.1, 26.5, 31.3 |

Out-of-SLA time is within the noise. Multi-hop latencies gain a few milliseconds, so measure those with a smaller window.

## Speed

| Change, alone | Result |
|---|---|
| Window of 10 ms instead of 2 ms (3,000 gateways, an early core with trivial probing) | 36 s to 25 s of wall time |
| `MADV_COLLAPSE` on the heap every virtual second | Dropped: it took 0.2 to 1.8 s per virtual second on one thread while the heap grew |
| `MADV_HUGEPAGE` on a range reserved before the heap grows | 10.5 to 8.6 s of node time per virtual second; kept |
| A fixed worker for each site, with work stealing (310 gateways, 7 threads) | 33.6 against 34.0 CPU-s: no gain, never committed |
| `GOGC=400` (310 gateways) | 33.6 to 32.1 CPU-s; left to the environment, because it multiplies memory |
| 1 thread instead of 7 (310 gateways) | 32.1 to 25.4 CPU-s, and 6.9 to 23.2 s of wall time |

The wrong guess was 3 µs a packet, which would have given several times real time. The profile is flat and consists of
cache misses: a tunnel is touched once a second, so its keys, replay window and sample windows are always cold.
The simulator's own code and the link model take about 13%.

## Roofline

Each site's time in each window was traced for 5 s of `veltora`: 3,000 gateways, 543,000 packets and 68,000 visits of
a site per virtual second, 22 threads. The bounds for 32 cores are computed from that trace.

| | Seconds per virtual second |
|---|---|
| All work (8.9 CPU-s), spread evenly | 0.28 |
| The busiest hub | 0.26 |
| With a barrier: the sum over windows of the slowest site or the even share, whichever is longer | 0.55 |
| Serial: the link model, and the scan for due sites | 0.043, 0.002 |
| Measured on 32 idle cores | 0.91 |

Hubs double the first bound, because an urgent packet makes a hub read its whole backlog, and each hub does so in a
different window. Garbage collection is 2 to 3% of the CPU time, and 97% of the resident memory is in huge pages. The
simulator's per-packet code is about 16% of a site's time. The remaining 0.3 s was the barrier itself: threads blocked
after 50 µs, and waking 31 of them took about as long as the 1.4 ms of work that each then had.

On 32 idle cores, with a somewhat cheaper gateway core than in the trace. Times real time, median and range of
three or four alternating runs of 10 s (`herd-elastic`: 25 s):

| Change, alone | Without | With | |
|---|---|---|---|
| Poll for 20 ms, yielding every 50 µs | 1.57 (1.31–1.66) | 2.91 (2.84–3.11) | Kept. It takes 70% more CPU time. On a loaded machine it gained nothing (0.87 against 0.84 and 0.89 s per virtual second). |
| Step the link model as a task of the next window: `veltora` | 2.87 (2.69–2.97) | 2.91 (2.84–3.11) | Within the noise |
| The same: `herd-elastic` | 2.13 (2.04–2.20) | 2.39 (2.35–2.62) | Kept. Link states take effect one window later. |
| Window of 10 ms | 2.91 | 3.91 (3.89–4.07) | Left to `--window`, because it doubles the lateness of urgent packets |
| Wake the five data centers in every window | 2.91 | 4.34 (4.24–4.36) | Never committed. It removes most of the imbalance, but hubs would read routine packets sooner than the daemon does, which favors the product. |

Not built: a lookahead for each pair of regions. Neighboring regions are 5 to 9 ms apart, which is one window.

Together with the cheaper core, the benchmark went from 1.09 (1.08–1.10) at commit 5b950df to 3.04 (2.88–3.16) at 324a4cd.

## Random scenarios

Seeds 1 to 500 of `random`, run while the gateway was still being written, found no panic, and these kinds of fault:

| Promise | Finding | Seeds |
|---|---|---|
| P3 | A gateway that heard handshakes, but no probes, counted itself as isolated | 275, 330, 394 |
| P4 | A first flow took a later default path before the preferred one had answered | 17, 92, 388 |
| P5 | A step in delay of 0.6 to 1.4 s gave a failure verdict | 59, 281, 350 |
| P5 | A restarted gateway condemned a tunnel whose NAT hole it had not punched again | 69, 289 |
| P6 | A session or a NAT hole came back 1 to 2 s after its path | 6, 226, 382 |
| checker | It joined two consecutive faults into one, and counted a binding that a peer handed back as a move | 19, 81, 84 |

A seed reproduces a finding only on the same code, because any change in the packets sent changes every later draw.

## Speed in release 0.2

On 32 idle virtual AMD EPYC cores, with `go test ./internal/lab/simulator -run '^$' -bench Veltora`. These figures
are without a data plane; with the model, gateways probe more and a run takes about twice as long.

| Gateways | Times real time, after warmup: median (range) of three runs |
|---|---|
| 310 | 16.0 (15.6–16.8) |
| 3,000 | 3.04 (2.88–3.16) |

One whole run of `split` at 3,000 gateways, 115 s of virtual time and its report, took 56 s and a peak of 6 GB.
`--window 10ms` is a third faster, and adds a few milliseconds to latencies over several hops. Other work on the same cores
slows every window, so lower `--workers` on a busy machine.

In one run of `veltora` with 29,910 gateways, on 14 shared AMD EPYC cores, the rate was 0.09 times real time, with 17 GB of live memory and a peak of 42 GB.
`GOMEMLIMIT` lowers the peak.

## Speed with a data plane, at 3,000 gateways

The aim was three times the speed of `ea1317e` in half its memory. **It was missed: about 1.2 times the speed at equal thread counts, in 70% of the memory.**
All figures below are from a machine with three to four runnable threads for each core, so only runs that ran side by side are comparable.

`main-job`, seed 102, 8 threads, took 2,143 CPU-s and 10.8 GB at `ea1317e`. With the default of 32 threads on 32 idle cores, seed 101, it took 3,507 to 3,837 CPU-s, 120 to 138 s and 10.1 to 10.4 GB (three runs).
The excess is the threads that polled at the barrier.

| Part, at 8 threads | CPU | Live heap, of 4.7 GB | |
|---|--:|---|--:|
| Data counters into the estimator and rate control, their reading included | 18% | The estimator's buckets | 29% |
| Drawing data packets | 16% | Session ciphers | 11% |
| Receiving packets | 18% | Rate control's paths | 9% |
| Steering's tick | 11% | The estimator's paths, and the monitors | 13% |
| Polling at the barrier | 8% | Simulated disks | 4% |
| Sending probes | 5% | | |

The hottest lines were each the first read of some object. Each pair of the next table ran side by side: `veltora` with a failed trunk and edits, 18 s, one run.

| Change, alone | Gateways, threads | CPU-s without | With | Results | Verdict |
|---|---|--:|--:|---|---|
| Prefetch each layer's state for a batch of paths or packets, one pointer depth at a time | 608, 3 | 119 | 101 | Identical | Kept |
| Prefetch the data plane model's streams, and count no bytes for their packets | 310, 2 | 58.0 | 51.5 | Identical | Kept |
| Draw packets on read, with uneven spacing and a futex at the barrier | 608, 3 | 132 | 118 | Differ | Kept; see below |
| All that is kept, with `GOGC=25` and one allocation less in steering | 608, 4 | 134, in 1.90 GB | 112, in 1.33 GB | Identical | |
| The same, with drawing on read | 608, 4 | 134 | 106 | Differ | Kept |

With drawing on read, `main-job` (seed 101, 8 threads) took 1,524 CPU-s and 7.0 GB. Neither the wall time nor the CPU time at 32 threads was measured after the change.

Prefetching also helps the daemon. Among 35 real processes on two cores that other jobs shared, a branch took 1.60% and 1.73% of a core without it, and 1.54% and 1.50% with it
(alternating; none of the four runs was valid). The target of 0.7% is far off.

### What failed

- **The futex hung runs with several threads.** Its first version yielded only after a timeout. The collector's preemption signal interrupts the raw system call, where a goroutine cannot be preempted,
  and on an idle machine the signal repeats sooner than the timeout. Dozens of runs on the busy machine never showed it; three of three on an idle one did. The waiter now yields after every return.
- **Prefetching was expected to halve the time.** It gained 15%. The prefetch instructions themselves then take 11%, because they wait for the memory system, and each layer's map look-up by path still misses.

### What stands in the way

The profile is now flat: apart from prefetching, no function has more than 5%. With 101 gateways, whose state the shared cache could hold, a gateway still takes 0.4% of a core, against 0.7% with 3,000.
So three times needs less work and not fewer misses. The largest item is that each path with flows has its counters read every 50 or 100 ms, and each reading goes into four sample series and rate control.
Reading a healthy path less often, and keeping one record for a path instead of one in each of five layers, would help the real gateway as much. Half the memory needs smaller buckets, and a limiter that exists only while it limits.

### Uneven packets, and drawing on read

Commits `7528a706` and `b346df6d` built these. They change every seeded run, so `40a12100` held them back until the start of the work on standbys.

- **Uneven spacing.** Packets form blocks of 1 to 8, by the path's flow count, and fall uniformly at random within their block. A table of 256 patterns lets the sender and the receiver agree in constant time.
  One call then has gaps of 0 to 40 ms, which is more than a real call has. It was not compared with real packets.
- **Drawing on read.** Each link remembers its states of the last 500 ms, so a path's packets are drawn when its counters are read, and not every 10 ms.

The baseline is `ea1317e`'s routing under both models:

| Avoidable time, critical / all | Even | Uneven |
|---|---|---|
| `main-job`, 3,000 gateways, seed 101 | 0.062% / 0.710% | 0.057% / 0.714% |
| Its recovery from the busiest trunk, p50 / p99 | 1,402 / 2,116 ms | 1,421 / 2,119 ms |
| Its control traffic of a branch | 183 kbit/s | 186 kbit/s |
| The suite's five newest families, mean of 15 runs at 40 gateways | 0.208% / 1.57% | 0.204% / 1.53% |

So that release does not depend on even spacing. One seeded test did change: `TestFlowsLeaveDegradedTrunkWithoutHerding` without redundancy had a p99 of 1,606 ms for seed 3, against its limit of 1,500.
That limit is marginal under either model. Of seeds 1 to 8, two exceed it with even packets (1,888 and 1,607 ms), and one with uneven ones.

## With standbys, repair and path groups

`main-job` with 3,000 gateways, seed 101, on the same machine, one run each:

| | CPU-s | Wall time, s | Peak memory, GB |
|---|--:|--:|--:|
| `ea1317e` | 2,487 | 316 | 11.1 |
| This release, before its last changes to routing | 2,377 | 345 | 9.1 |

**So the aim of three times the speed in half the memory is missed.** The new mechanisms have used up what prefetching gained.
A profile with 610 gateways and 14 s is flat. The probes' tick with its data samples takes 24%, receiving 20%, the collector 15%, and steering's tick 8%. Those are the gateway's own code, which a faithful simulator must run.
Reading the modelled data plane's counters is 6 of the tick's 24. No function has over 5%, apart from the prefetch instructions (9%) and the handshakes' curve arithmetic (6% of so short a run).
The collector's share is the price of `GOGC=25`, so speed and memory pull against each other. What would help is unchanged: fewer readings of a healthy path, and one record for a path in place of five.
