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

## Speed in the second release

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
