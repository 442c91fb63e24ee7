# The forwarder's data path

Figures are from real processes: six gateways in network namespaces, on shared virtual AMD EPYC cores. The current ones are in `docs/guide/forwarder.md`.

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

Commit `7b18e46` has an unfinished attempt, with benchmarks of a hub against wireguard-go. It was reverted because the whole test suite had not run on it.
