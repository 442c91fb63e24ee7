# A parallel, deterministic simulator

All figures are simulated, on 32 virtual AMD EPYC cores that were shared with other jobs (load 10 to 50).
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

The busiest hub takes 0.26 s per virtual second. The sum over windows of the slowest node is 0.45 s, because
urgent packets wake the hubs in different windows; starting hubs in phase aligns only their ticks.
So no core count gives more than about twice real time at 3,000 gateways. Only a cheaper core does.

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
