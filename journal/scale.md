# Reaching 3,000 and 10,000 processes

## The roofline

A branch sends and receives about 290 packets a second and wakes 24 times. At the design's measured 200 µs a wake-up and
4 µs a packet, that is 0.6% of a core; it takes 0.51%. The lab adds 12 to 14 µs per packet, and its clients. In all, 1,506
processes take 41% of 32 cores, so 3,000 need about 80%. `wake-up-cost.md`, `hub-load.md`, `emulator.md` and
`probe-budget.md` have the steps that led there.

## What was tried for 3,000 on one machine

| Attempt | Result |
|---|---|
| 100 ms tick | Host at 90 to 99%, 13 to 16 million drops |
| 200 ms tick | The same |
| 100 ms tick, with the start spread over 50 s | The same. The guess that only the first burst was at fault was wrong |

An overloaded mesh sends up to twice its steady packet rate, because late probes look like failures. A host therefore
recovers only if its steady load is under about half. Next to try: probe idle tunnels every 2 s, which removes about a
third of all packets, and carry the emulator's packets through shared memory.

## Cold start on many machines

With 184 machines, 3,000 gateways start within one second. In the first attempt no gateway was confirmed after 45 s, and a
hub took 105,000 packets a second. Each unconfirmed gateway sent about ten reliable queries every 0.5 to 2 s.
Unanswered queries now back off with the size of the mesh, and the next attempt was ready in 6.5 s. That attempt also
moved the replicas from 2-core to 8-core machines, so it does not isolate the gain. With 9,999 gateways the effect was
visible: a replica's load fell from 396,000 to 11,000 packets a second within 20 s, and the group then formed.

## Hub ticks

A hub's tick stamped over 1,000 probes with one clock reading, and the last left milliseconds later. Ticks now run in
batches of 256. The first version starved a saturated hub of scheduled probes, because it sent one batch per wake-up;
a tick that overruns is now finished at once. The gain was not measured alone.

The remaining limit is the hub's single thread. Next to try: answer probes on several threads, sharded by peer.
