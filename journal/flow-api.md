# Speed of the Flow API

Targets: 200,000 streamed opens per second, and a p99 of 1 ms for a single open. Measured with five real gateway processes, the loaded one on one core, while its table grows to 1,000,000 flows. The machine (32 virtual AMD EPYC cores) was shared. Each figure is a single run and the load differed, so **the gain of neither change below is established**.

| Version | Load average | Opens/s by policy | Opens/s by tuple | Single open p50, p99 |
|---|---|---|---|---|
| First: HTTP/2 for all calls, messages allocated per event | about 30 | 292,000 | 212,000 | 0.48 ms, 1.08 ms |
| Both changes | up to 340 | 169,000 | 120,000 | 0.42 ms, 1.15 ms |

- **One loop task per batch**, and one signal to the stream's goroutine per wake-up, were there from the start. Names and protobuf encoding are handled outside the loop, against the immutable configuration.
- **Reusing a stream's response messages** removes five allocations per event. Garbage collection was the largest item of the profile, at about 30% of the gateways' samples.
- **HTTP/1.1 for unary calls** avoids HTTP/2's reader and writer goroutines. The profile of a single open is mostly scheduling and system calls. Two process wake-ups at about 0.2 ms each are the floor on these virtual cores.

## Runtime settings and the single open

Three alternating runs of 10,000 opens for each setting, at a load average of 210 to 265. The last two rows are a separate series. The gateway is a replica, so it has four Go processors; a branch has one.

| Setting | p50 | p99 |
|---|---|---|
| Default | 0.37 to 0.49 ms | 1.27 to 2.68 ms |
| `GOGC=800` in client and gateway | 0.39 to 0.45 ms | 1.18 to 1.60 ms |
| `GOMAXPROCS=1` in both | 0.16 to 0.21 ms | 0.84 to 1.49 ms |
| `GOMAXPROCS=1` in the gateway | 0.20 to 0.29 ms | 1.11 to 2.62 ms |
| `GOMAXPROCS=1` in the client | 0.27 to 0.33 ms | 1.10 to 2.97 ms |

Extra processors double the median, presumably by waking threads. The p99 varied more between runs than between settings. Nothing was changed: a hub needs its processors to keep garbage collection off the routing core.

## Removing hand-offs

A streamed command passed through HTTP/2's frame reader, its serve loop, a pipe, the loop's eventfd, and the same again on the way back.
A single open passed through `http.Transport`'s two goroutines and the eventfd. Each hand-off can wake a thread on an idle virtual core.
All figures are from real processes on 22 of 32 shared virtual AMD EPYC cores.

| Change | Effect |
|---|---|
| The stream upgrades to plain frames, a unary call does its own I/O, and `Loop.Call` runs the wake-up on the caller's goroutine | Measured together, in a 31 s profile of 608 gateways: API code 33 to 20 ms per branch, and 21 to 15 ms in the lab's client |
| The stream's socket is polled for input only. The kernel signals writability whenever the peer reads, and Go's poller always watches for that | Side by side among 900 gateways: 29.5 to 28.0 context switches a second, 0.558 to 0.546% of a core, and 192 to 182 ms in the first 15 s |
| A large request executes while the next is decoded and its tuples parsed | 176,000 and 182,000 (under `perf`) to 223,000 and 230,000 opens/s |
| Huge pages for a hub's heap. The flow table's two maps were then most of an open's time | 244,000 and 303,000 opens/s |
| Not adopted: vtprotobuf's generated codec, and pooled event batches (commit 4a83722) | Decoding a third faster, but off the critical path. A branch used 0.558% against 0.555% |
| Not adopted: no header timeout, whose timer wakes a thread | p50 4 µs lower, p99 unchanged |

On an idle machine with 32 such cores, five alternating runs of all changes together (median and range):

| | Before | After |
|---|---|---|
| Streamed opens by tuple, per second | 213,000 (189,000 to 242,000) | 351,000 (255,000 to 386,000) |
| Single open, p50 | 0.38 ms | 0.29 ms |
| Single open, p99 | 0.86 ms (0.76 to 0.94) | 0.71 ms (0.60 to 0.75) |

An earlier p99 of 1.53 ms for the old code did not reproduce, so the tail also depends on the host. Two guesses at the remaining tail were wrong:
`GOGC=2000` left it at 0.70 ms, and only 47 of 223 opens over 0.7 ms overlapped a wake-up of over 0.15 ms. One processor in both
processes gives 0.50 ms, and a bare ping-pong between two pinned processes 0.21 ms. That points at the Go scheduler's thread wake-ups,
such as for the goroutine that `net/http` starts with every request.

## Slow readers

Dropping events would leave a client on a wrong path without notice, and a fixed buffer would disconnect a healthy client when a hub moves every flow at once. So the limit grows with the table, and exceeding it ends the stream with an error.

## Found by the tests of other packages

- Go's HTTP/2 client ignores cancellation while it waits for more request body, so `Receive` on an idle stream never returned. The client now closes the body.
- A stream was told of a restored flow but not of its moves until it had claimed it. Streams now receive the moves and closes of every flow that no stream holds.
