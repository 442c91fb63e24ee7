# A lost host as a fault in the ground truth

## Problem

A run on 1,000 machines is to have some of them destroyed, cut off and powered down, at times that the lab is not told. Any lost host voided the run:
its records went with it, and so did the packets that it forwarded in the grid and the link states that it passed down the tree.
The modelled data packets of its gateways kept arriving, because a receiver draws them from the sender's last schedule.

## Options

| Question | Rejected | Chosen (`72fa9064`) |
|---|---|---|
| What the ground truth says | The whole outage as a disturbance: every check near it would be undecided, and none could pass or fail | An event, like those of the scenario |
| When it ends | When packets flow again: that differs for each pair of hosts, by up to TCP's backoff | Host 0 declares the outage, and all hosts enforce it until host 0 ends it. The end is exact |
| When it begins | At the notice: a correct failover before it would break P5 | At the last sign of life. The time until the notice is a `client` disturbance, which only makes a failed check undecided |
| Records | On each host's disk, fetched later: a destroyed host has none, and P4 needs the deliveries at a relay | Sent to host 0 every 200 ms. A dead gateway counts as stopped at its last records |
| Link loads | Up the tree: a lost parent loses changes, and the error stays for the rest of the run | On the same reliable stream as the records. Above 128 hosts they are up to 200 ms late |
| Hosts that forward | Only spare machines forward: four cannot carry 600,000 packets a second. Or only hosts that forward nothing may fail | A sender avoids a neighbor after 0.6 s of silence, and records what it had written to it as lost |

Silence is counted in ticks of a host's own monitor, so its own stall accuses nobody. Host 0 stops counting while a quarter of all hosts are late.
A false outage costs little: it becomes a true partition of about a second.

## Rehearsals

`combined-faults`, real processes, each host in its own network namespace on one bridge, on five cores (12 hosts) or ten (72, as a grid). Faults were SIGKILL and the removal of a bridge port,
so no unsynced write was lost. One run each; these are all. None was valid. In each, every injected time lay within the interval that the lab stated, to the 0.05 s of the script's own clock.

| Hosts, gateways | Faults of hosts | Violations | Cause |
|---|--:|--:|---|
| 12, 70 | 7 | 21 | 19 requests that were pending when their client died had not been aborted. 2 of `dwell`: the late schedule, below |
| 12, 70 | 8 | 1 | Host 0's time for a fault, below |
| 72, 101 | 6 | 0, conclusive | |
| 72, 115 | 13, of which four hit replicas' hosts, and five hosts were cut off together | 0, conclusive | No check was undecided |

A silent host was noticed 0.6 to 0.8 s after the fault, and one whose connection was reset within 0.15 s.

## Three false violations that late hosts could always cause

- **A late schedule hid later packets** (`c0069379`). If the end of a fast flow reached the receiver late, it had drawn packets that were never sent. They stood for the sender's next ones,
  so a thin flow on that path seemed to lose everything, for many times as long as the delay. The gateway then rightly left a working path within its dwell time.
- **The history had host 0's time for each fault** (`5766f9d2`). Host 0 healed a split 58 ms late, under the 100 ms from which a lag is recorded, and a placement on another host fell in between. It now has the scheduled time.
- **The second pass matched the wrong check** (`ff4f249b`). A check that failed only with the disturbances confirmed one of the same flow, 62 s away, that passed with them.

The violations of `dwell` in [earlier runs](hub-threads.md) on many machines may have included the first kind. That was not traced: their histories were not kept.

## Judging

Host 0 had taken over five minutes for `main-job-busy`. A simulated history did not show why. An overloaded run of 190 processes on 24 hosts, with 788,000 disturbances, did:
`service_affinity` took 85% of the time, to trace some 200 paths for each move through thousands of disturbances. `pathmesh-lab check`, 8 threads on a busy machine, one run each; the reports are identical.

| Change | History | Before | After |
|---|---|--:|--:|
| Timelines without queue delays for what reads only delivery, a tree for ranges, no trace if no path existed (`a6d21be3`, not measured apart) | Simulated, 1.0 million flows: CPU time, 25 s of reading included | 96 s | 65 s |
| Stop at the first paths that show a violation, and skip all if an end was blocked (`08ad7b3e`) | The overloaded run: time of the checks | 69.5 s | 8 s |
| A route over an overloaded link is traced once for a site's flows (`1ac29d03`) | 3,000 processes, 6.2 million flows: CPU time of goodput, on two machines of similar speed | 383 s | 283 s |

The verdict is now logged before the figures. For those 6.2 million flows, host 0 (8 cores, `02b7d828`) had it 34 s after the last records, and the figures 77 s later.
Those remain slow because goodput follows every change of an overloaded trunk's loss exactly. No other machine waits for them.
After a run the heap may grow by 60% and no longer by 400%, because a million flows take 2 GB.

## The lab's share in `main-job-busy`

That run, 3,000 processes on 70 machines with 8 cores at `02b7d828`, had 149,643 violations. A second one was sampled with `perf`.

| Finding | Change |
|---|---|
| After its trunk failed, a step of `dc-midwest`'s modelled data plane took up to 1.1 s, and held the lock that its flow events need. They were recorded up to 7 s late. How much of that was the gateway's is unknown, and a late record is no disturbance | `44399388` queues changes of the plane, so that only the step is late |
| A host of 50 branches was 43% idle, while its gateways waited in run queues. The lab had confined them to 4 CPUs, and kept 3 for shards that used a third of one | **Failed, and reverted:** `a124dc1a` let the branches of such a host use all CPUs. In the next run the emulators were late from the fifth second, with 8.7 million disturbances instead of 0.42 million, and it got no verdict. That run also had other changes, so the cause is likely but not isolated |
| Beside `dc-midwest` the lab took 1.0 core on average: 30% of it in the shards, mostly the kernel's loopback, 25% for data packets and counters, 17% for flow events | Counters are encoded outside the lock and allocated together, and a control packet takes the plane's lock only after a fault of one of its ends. Not measured alone |

Before that trunk failed, the hub's records were under 1 s late and its steps under 0.16 s. So the violations of P6 from 20 s on, of over 2 s, are not the lab's.

## The metric with standbys and repair

Histories of 0.3 (`ea1317e`) and of `f894c6d8` were judged again with the model of repair: `trunk-failure`, `light-loss`, `last-uplink` and `dark-datacenter`, simulated, `--scale 0.015 --seed 101`.
Of 29,000 values in the reports of 0.3, one differs: `availability` counts 8,622 checks instead of 8,614. All 40,000 of `f894c6d8` are equal.
So the credit for standbys and for repair changes no figure of a run that has none.

## 500 machines

1,000 machines were not available. `combined-faults --seed 101 --warmup 70s` ran with 3,000 processes on 500 (11 with 8 cores, 489 with 2) at `31e2c612`. Three machines were cut off for 20 s,
four powered down and restarted, one of them a replica's, and three destroyed. The lab recognised all ten and no other, and no edit was lost. **The run had 110 violations and was not conclusive.**

All 108 violations of `dwell`, and 172 of its 174 undecided checks, concern two hosts between which a failed host forwarded, or a failed host itself. The rehearsals had too few flows on such pairs to show it.

| Fault of the lab, found by reading | Fix |
|---|---|
| Where the grid's last row is incomplete, a pair has one nearest hop. Half of the detours around it led back to it | A detour must have another next hop. A test checks every pair of 500 hosts |
| After a power loss host 0's notice came sooner than a neighbor's 0.6 s, so the schedules that were sent again went to the dead host. A restarted host was also used before it could forward | No frame passes through a host with an outage, and schedules are sent again three more times |
| After a lost schedule, the next one was on time and rewound nothing. That path seemed dead for the rest of the run, and no disturbance said so | Every schedule rewinds |

These fixes have unit tests. A fifth rehearsal, with 67 hosts and nine faults of the same pattern, was conclusive with no violation, but so were those before the fixes.

The 2 violations of P6 and 221 undecided checks are bindings at `dc-midwest` from 1.0 to 1.6 s after the split healed. No disturbance of that hub explains the two, and they exceed the limit by 7 ms after
the run's whole observation delay of 381 ms. They are probably the gateway's, like the one in [an earlier `split`](hub-threads.md). That finding is open: no simulation was tried, so it has no expected failure.

## Not done

The load of a dead host's flows stays on the links. A host that is lost before the run begins stops it. One machine cannot hold 1,000 hosts, and no run had more than 500.
