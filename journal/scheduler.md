# The uplink scheduler

Figures are from real packets in network namespaces, on a heavily shared machine with 32 virtual EPYC cores, one run each unless stated.
The link has 20 Mbit/s and a 30 ms round trip. Delays are a call's added one-way p99. The method is in `docs/guide/forwarder.md`.

## Problem

One CUBIC stream behind a 1.5 s buffer delayed a call by about 950 ms, for 47 to 57 seconds of 60. No choice of path helps: a transfer fills whichever link it takes.

## Where the queue is

| Option | Outcome |
|---|---|
| HTB or CAKE on the uplink | Not built. The kernel sees one encrypted flow for each peer, so it cannot be fair between hosts, mark an inner header or enforce a path's limit. Its drops would read as loss on the path. HTB with a fixed, correct rate is the reference: 3.1 to 3.9 ms |
| Every packet through a queue and a sending goroutine | Not built. Queueing a packet costs 0.8 to 1.1 µs, against about 3 µs for all the rest |
| Queue only what has to wait | Chosen. The sender's CPU time per byte rose by 4% for one stream (2.03 to 2.12 s/GB, medians of three) |

The bypass must not reorder a flow. So a transmitter sends its unfinished message before it queues a packet, and a path's priority has no bypass until its last queued packet has left the socket.

This reverses a decision in `uplink-queues.md`: local drops are no longer loss samples, because rate control would take its own queue for congestion.

## A capacity that is too low

A shaper at the inventory's rate caps a line that is faster, and it sees no sign of that. Rate control's reports begin at 20 ms of queue, which is
too late to test a higher rate beside a call. So the shaper sends its own probes, and gives up at 3 ms.

| Search, with a correct inventory | UDP flood | TCP |
|---|---|---|
| The step grows by a quarter from the first round | 19.3 ms | 4.6 to 9.7 ms |
| The step stays at 1% for the first 10% | 4.8 to 11.1 ms | 4.5 to 9.8 ms |

The search is the whole difference to HTB: the median added delay is 1.3 ms against 0.8. A capacity of 100 Mbit/s on a line of over 3 Gbit/s costs the first second
(0.2 to 0.3 Gbit/s in it). One of 2 Mbit/s on 20 takes several seconds, because the probes are spaced by bytes: 12 Mbit/s over the first 15 s.

Probing only while the shaper has a backlog does not work: once the rate is too high, the link paces TCP, the backlog vanishes, and the modem fills unseen.

The search never goes below the inventory. It probes one path, whose congestion may be at the far end, and must not slow a hub's other paths.

## Downloads

| The sender has | CUBIC, 1.5 s buffer | 4 BBR, 1.5 s | Others |
|---|---|---|---|
| Rate control alone | 50 ms | 83 ms | 15 to 21 ms |
| And a shaper for the path, at the remote capacity | 6.9 ms | 6.8 ms | 5.9 to 11.1 ms |

Rate control acts only once a queue exists, and the sender knows the remote capacity already. Shaping every path always would slow the start of each download on an
asymmetric line, so a path is shaped only beside its own critical traffic. Several senders into one branch are still left to rate control: no bad second, but 65 ms.

## A queue for each core

| Gbit/s: median (range) of three alternating runs | One stream | A hub to four branches |
|---|---|---|
| Before the scheduler | 4.04 (3.13 to 4.25) | 4.26 (3.45 to 4.37) |
| Scheduler, one queue | 3.68 (3.30 to 3.95) | 3.92 (3.49 to 3.97) |
| Scheduler, eight queues | 3.76 (3.30 to 4.04) | 9.22 (8.05 to 9.41) |

The kernel steers a flow to the queue that last wrote its replies. With one writer, all flows would share a queue, and change queues as they start. So the forwarder writes through a detached queue, which the kernel does not learn from.

## Figures of release 0.2

Real packets between six gateways in network namespaces, on 32 heavily shared virtual AMD EPYC cores. The underlay adds no delay, segments every message,
and has GRO on, as with physical NICs. The command, as root, is `go test ./internal/dataplane/forwarder/e2e -run '^$' -bench . -benchtime 3x`.

| Fault on the uplink of a critical stream of 100 packets/s, without a second path | Stream lost, 3 runs |
|---|---|
| Silent blackhole | 140 ms |
| Carrier loss, which the kernel reports | 0 to 10 ms |
| Data dropped while probes pass | 0.9 to 1.4 s |

With copies on a second path, no packet was lost or delivered twice in 20 trials each of a blackhole, a one-way blackhole and 20% loss
(`-run LosesNothing -trials 20`). A second failure 10 s after the first cost nothing in 113 of 120 trials, and 1.2 s in the others.
If the third uplink is metered, that needs `redundancy: always`; under `auto` it costs 70 to 120 ms.


### Congestion

Real packets on the same machine. A call (priority 1, 100 packets/s each way) and bulk traffic (priority 7, `iperf3`) are held to one link of 20 Mbit/s. A user-space
relay adds a 30 ms round trip, and `tbf` after it is the bottleneck, with a buffer of 20 ms, 200 ms or 1.5 s. The load is 1, 4 or 32 CUBIC or BBR streams, or a UDP flood of 60 Mbit/s.
Each range covers a sample of those combinations, with one run of 12 to 20 s each. The delay is one-way, in the worse direction, and the goodput excludes all headers.

| Case | Runs | Call's added delay, p99 | Call's loss | Bulk goodput, share of the link |
|---|---|---|---|---|
| Upload | 8 | 4.5 to 9.8 ms | 0 | 85% to 88% |
| Download | 9 | 5.9 to 11.1 ms | 0 | 85% to 88% |
| No tunnel, and the kernel's HTB priority queue at 96% on the sender | 6 | 3.1 to 3.9 ms | 0 | 90% to 92% |
| The `capacity` is five times the true rate; from 2 s after the start | 9 | 13 to 20 ms | 0 | 82% to 89% |
| The rate halves; from 2 s after that | 9 | 12 to 33 ms | 0, once 0.33% | 83% to 87%, in the 3 runs that measured it |

A bad second has a lost voice packet, or a mean round trip above 200 ms.

| Shared bottleneck | Bad seconds | Bottleneck |
|---|---|---|
| Eight sites send CUBIC to one branch with a call; buffers of 200 ms and 1.5 s | 0 of 40 in each | 88% goodput |
| Eight branches, each with a call and two CUBIC streams, on a trunk that shrinks from 60 to 20 Mbit/s; upload and download | 0 of 360 in each | 95% used |
