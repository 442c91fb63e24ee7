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

## Earlier results on one machine

3,000 processes on 32 otherwise idle cores, as root, with the gateways' disks in memory:

```sh
TMPDIR=/dev/shm pathmesh-lab run SCENARIO --seed 101 --warmup 60s --tick 200ms --idle-probe-interval 2.5s
```

The steady load is 34% to 45% of the machine. Sites start their traffic over 30 s, so these runs do not test a
simultaneous start. With a 100 ms tick and the default idle interval, the machine overloads during the warmup.

| Scenario | Result | Critical recovery p99, ms | Target | Avoidable critical time (target 0.1%) |
|---|---|---|---|---|
| `veltora` | Valid | | | 0.013% |
| `uplink-failure` | Valid | **434**; outbound **523** | 250; 400 | 0.062% |
| `trunk-failure` | Valid | **650** | 500 | 0.061% |
| `dark-datacenter` | Valid | **847**; 4 of 1,934 flows unrecovered | 500 | **0.119%** |
| `last-uplink` | Valid | **1,001** | 1,000 | 0.029% |
| `brownout` | Valid | Delay 1,177; jitter **3,234**; 10% loss 996; 2% loss 1,911 | 1,500; 5,000 for 2% | 0.223% (target 0.3%) |
| `herd` | **Not valid**: a flow event was 1.25 s late, against a limit of 1 s | | | |
| `split` | **Not valid**: a flow event was 3.0 s late | | | |
| `process-faults` | Valid | 1,609 to 3,462 over five events | | **1.09%** |

`process-faults` ran commit `8ad353a`; the other rows predate `8265c5e`. No valid run violated a promise. The one edit in `dark-datacenter` committed **21 ms** over its floor (target 20) and
spread with a p99 of **653 ms** (target 500). All gateways react to an edit or a partition at the same moment, so each
millisecond of their work keeps the branches' 18 cores busy for 170 ms.

The settings have a price:

- Recovery takes about 200 ms longer than by default, and twice as long or more after jitter.
- A new flow to a branch may wait for a check: the p99 of a decision is 74 ms.
- In `veltora`, **8.6%** of one policy's flows moved (target 1%) and **3** failed over (target 0), probably for the host's delays.

## Earlier results on many machines

`pathmesh-lab run SCENARIO --hosts FILE --host-index N`, on 8-core machines unless stated. Traffic between the machines
crossed a user-space tunnel with a round trip of 2 ms or more. The run on 16 machines predates commit `8265c5e`. The others
are from commit `5b950df` or earlier, when gateways and the lab took more CPU.

| Gateways | Machines | Scenario | Result |
|---|---|---|---|
| 1,000 | 6 | `branch-traffic` | Valid. Critical p99 279 ms |
| 1,506 | 14 | `dark-datacenter` | Valid |
| 3,000 | 14 | `dark-datacenter`, `split`, `herd` | **Not valid**: 1.1%, 2.1% and 0.24% of packets late, with drops |
| 3,000 | 16, with 76 cores in all | `dark-datacenter`, 100 ms tick | **Not valid**: 21% of packets late, from the warmup on |
| 3,000 | 33 | `dark-datacenter` | Valid, no violation. Host CPU 48%, clock uncertainty 13 ms. Critical p99 **1,352 ms** |
| 3,000 | 33 | `split`, `herd` | **Not valid**: a flow event 1.25 s late; 0.7% of packets late, with drops |
| 3,000 | 184, of which 174 with 2 cores | `dark-datacenter` | **Not valid**: lag of 250 ms from the start. Stopped after three quarters |
| 9,999 | 61 | `branch-traffic` | **Not valid**: 12% of packets late. The cold start took 44 s |

Runs that were not valid, here and on one machine, also recorded violations of P3 to P6. The checker does not know of the delay and loss
that an overloaded host adds, so these are neither confirmed nor ruled out.

**1,000 hosts are untested, and unlikely to hold.** Among 184 hosts, one with 18 gateways sent about 4,500 network
packets a second for 2,600 emulated ones, and used 60% of its two cores: nothing is batched any more. Small hosts would
have less to do among 1,000, but a hub's host would make one write per packet on 2,000 connections, and it is late already.

## Power loss on real machines

Five replicas and three branches ran commit `1d330dd` on eight one-core machines, with no emulator and a path MTU of 1,500.
Two clients made up to seven edits a second with `pathmesh policy set` for 170 s. Each machine's confirmed version was
read about seven times a second. A power loss discards unsynced writes and the runtime directory.

| Fault | Edits |
|---|---|
| Power loss of one replica | All acknowledged |
| Power loss of three; of all five and a branch; and of those six with three slow disks | Refused or unknown, and acknowledged again within 3 s of the restart, with no operator |
| Partition, client on the majority side | All acknowledged |
| Partition, client on the minority side | Refused until it healed |
| Three disks limited to 40 operations a second | All acknowledged |
| Three disks full | Acknowledged for 8 s more, then refused with that cause, or unknown, until space was freed |
| Wall clocks of three replicas and of a client stepped by an hour each way | All acknowledged |

All eight ended with the same policies. They held all 785 acknowledged edits, none of the 17 refused and 2 of the 4
unknown. No confirmed version went back, and no edit took more than 4.6 s.
