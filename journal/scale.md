# Reaching 3,000 and 10,000 processes

## The roofline

A branch sends and receives about 290 packets a second and wakes 24 times. At the design's measured 200 µs a wake-up and
4 µs a packet, that is 0.6% of a core, or 18 cores for 3,000. The kernel's UDP path in the emulator adds 5.5 cores, and the
hubs 2. So the default schedule has a floor of about 80% of 32 cores. `wake-up-cost.md`, `transport-cost.md`, `edit-cost.md`,
`hub-load.md`, `emulator.md` and `probe-budget.md` have the single steps.

The first estimate of the host's load, 41% at 1,506 processes, came from the kernel's tick counters. They miss short
wake-ups: `perf` and the schedulers' clocks gave 50%.

## What was tried for 3,000 on one machine

| Attempt | Result |
|---|---|
| 100 ms tick | Host at 90 to 99%, 13 to 16 million drops |
| 200 ms tick | The same |
| 100 ms tick, with the start spread over 50 s | The same. The guess that only the first burst was at fault was wrong |

An overloaded mesh sends up to twice its steady packet rate, because late probes look like failures. A host therefore
recovers only if its steady load is under about half. These runs followed the cheaper emulator and transport and the
lower amplification. They are single runs, and each row keeps the changes above it unless it was rejected.

| Attempt | Result |
|---|---|
| 100 ms tick, 50 s warmup | 1,984 on 22 cores were valid. 3,000 on 32 collapsed in the ramp and never recovered |
| `idle_probe_interval: 2.5s` | 383,000 packets a second instead of about 500,000; host at 48%. The first edit stalled gateways for 3 s |
| Disks in memory, and timeouts that follow a late wake-up (not measured apart) | Edits pass. A partition and its end delay some gateways by 2.2 s |
| 9 emulator threads instead of 11, to give the branches their cores | Rejected: collapse in the warmup. A gateway cannot notice a late emulator, so that is the worse overload |
| A time slice of 0.4 ms for branches | Rejected: 5 s |
| Emulator at nice -15, shares by peer count, 200 ms tick | Host at 33%; 1.6 s. Six scenarios are valid |
| Branches also on the emulator's cores, hubs on their own | Rejected: 1.9 s |

The idle interval is a setting and not the default, because a proof must be under 2.5 s old: at 2 s or more, new flows often wait for a check.

What remains is a tail of about 200 stalls of 0.8 to 1.8 s at a burst, while most are under 0.4 s. The guess is a garbage
collection or a first touch of a huge page, which takes 5 to 10 ms and so a second at a share of 1%. Next to try: confirm
that with a scheduler trace; give restarting gateways a full share; carry the emulator's packets through shared memory.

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
