# The forwarder's data path

Figures are from real processes: six gateways in network namespaces, on shared virtual AMD EPYC cores. The current ones are in `docs/performance.md`.

## Run to completion

The target is wireguard-go's throughput, without delaying probes. wireguard-go passes each batch through queues to parallel encryption workers. With AES-GCM one core can encrypt
faster than that whole pipeline runs, so here one goroutine takes a 64 KiB batch from the device to the socket. There are no queues and no reordering. A pipelined variant was not built.

It was 12% to 57% faster by median in four series. In one `perf` recording with equal time for each, Pathmesh used 18% of the four cores for 3.3 Gbit/s and wireguard-go 26% for 2.5 Gbit/s.
AES-GCM was a fifth of Pathmesh's time and checksums 4%. The rest is spread over the kernel, which in this test also runs the underlay's router inside the sender's system call.

A 64 KiB TCP segment exceeds one UDP message after encapsulation, so it took two sends (15,253 for 7,682 reads). Its remainder now waits for the next segment if one is queued.
In three simultaneous pairs of runs that saved about 4% of the CPU time per byte, judged by AES-GCM's share of it, and changed throughput by less than the noise.
Small packets that are already queued are read together and share a send, which about doubled their rate. A multi-queue device would spread many flows over cores.

## Data as liveness samples

The test drops the data packets of one uplink and lets its probes pass.

| Criterion for leaving the path | TCP transfer |
|---|---|
| Data loss enters the path's loss rate and cost | Not finished after 60 s. A stalled connection sends so little that probes dilute its losses |
| Failure after 10 losses in a row | Not finished: too few retransmissions. A unit test also showed a false verdict after a burst with partial loss |
| 5 losses over 3 readings | Finished in 2 of 3 runs, and too little evidence for P5 |
| 20 losses over 3 readings, with padding packets to complete the train | Finished in 12 of 12 runs |

Counters first restarted with each session. Packets lost just before a key rotation, or sent before a peer's restart, would then have remained as a permanent difference
between the two ends that looks like loss. The numbering now continues across rotations and resets on a restart.

## Ownership of a new flow

A flow's first packet can overtake its binding, and the reply would then open a second flow at the other end. With a lower site ID that end would win, and a service's
site would own the flow and could not fail it over. So a received packet creates a cache entry with its own path, which replies follow until the binding arrives.

## Decrypting on every core

One goroutine decrypted an uplink, so a hub received 3.8 Gbit/s on 8 cores, and a call waited behind bulk traffic in the kernel's queues (p99 48 ms).
Two changes fix both. Each row is build A with one mechanism disabled: three runs on an otherwise idle machine, not alternated with the six that have all.

| Disabled | Figure | Without | With |
|---|---|--:|--:|
| A socket for each core, by sender | TCP received, Gbit/s | 2.9 to 3.4 | 20.8 to 23.0 |
| Sorting a turn's packets by route | Small packets sent, kpps | 206 to 227 | 919 to 989 |
| Workers behind the scheduler | TCP through a full uplink, Gbit/s | 2.2 to 2.4 | 5.3 to 6.0 |
| Reading ahead of the device's queue | A call's p99 while sending, ms | 30 to 40 | 5.6 to 7.9 |
| Yielding through the poller | The same | 28 to 33 | 5.6 to 7.9 |
| Sockets for critical packets | A call's p99 while receiving, ms | 18 to 29 | 4.0 to 7.4 |

The price is on one core, which sends 3.2 Gbit/s instead of 3.5. That includes the guard's new nftables table.

**The first attempt**, `7b18e46`, read ahead in both directions into a fair queue. Its yielder and benchmarks remain. The rest was replaced without a comparison: a receiver
must decrypt a packet to learn its priority, so reading ahead saves little there, and the TUN library splits and checksums at each read. The kernel now separates critical
packets by one bit, and the forwarder reads the device itself and splits only what it sends.

**Roofline.** AES-GCM takes 0.49 µs for 1,350 bytes and 0.13 µs for 64, so 8 cores could encrypt 170 Gbit/s or 60 Mpps. The kernel is the bound instead. In `perf`
profiles of the hub, taken with two uplinks, it had 60% of the time for received TCP and 71% for small packets: one system call, two copies and the routing for each unit,
and here also the underlay and the hosts' TCP. A forwarder that cost nothing would therefore be 1.7 and 1.4 times as fast, about 36 Gbit/s and 0.9 to 1.4 Mpps. More needs AF_XDP.

**Wrong guesses.**
- Every benchmark had a capacity that no packet waited for. With a real one, the scheduler interleaved its flows, each packet took a system call on one core, and a hub
  sent 0.5 Gbit/s on an uplink of 10. It still reaches only 5.6 of a possible 8.8; the cause was not isolated. All packets are copied and dequeued under one lock.
- Received small packets stayed at 114 to 171 kpps, and rate control was suspected. The cause was the test's veth device with one receive queue.
  With several, they reached 542 to 668, and 570 to 689 without rate control.
- wireguard-go uses only 2 to 4 of its 8 cores here, and is hardly faster than on one. Why was not investigated, so the ratios to it may not hold on physical machines.

## Replies without a binding

With 5% loss on the faster of two paths, 12 of 300 connections retransmitted their SYN, because the SYN-ACK had no copy; now 0 do. Naming the other path in every
duplicated packet would have exceeded PPPoE's MTU on a relayed IPv6 path, so only a flow's first four do.

Under a one-way denial, the backup of a gateway pair denied all replies after a switchover. Sending each binding to all sites of a service would double a hub's control load, and passing
doubtful packets for the peer to judge would send denied traffic. So the gateway asks the peer who opened the flow. The same query corrects the guess that the lower
port is the server's, which stalled connections from a low port after a restart. Neither alternative was built.

No packet tells who opened a UDP stream, and the lagging peer's flow is closed and reopened with each packet, so flows that an edit cut off are saved to a file.
A gateway that was down during the edit has no such record, and treats the stream as opened by whichever host it hears first.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
