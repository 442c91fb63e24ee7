# Where the time goes

The main job is to keep every flow on a working path while links and sites fail. In [its scenario](../scenarios/main-job.yaml), a region's trunk fails, a data center
loses power and the busiest trunk fails, under one edit a second.

## The final design

3,000 gateways, seed 101, one run each. The simulation is `1a66f073`. The real processes are `93f540f6` on [80 machines](full-size-runs.md#the-final-design), in the first **valid** run of that size. Neither had a violation.

Times are in ms from the fault or the request, for *half of the gateways / 90% / the last*. The limit is the network's, for the last one: silence shows one one-way delay after a failure, the far end needs another, and a change of site needs the 3 s of `failover_delay`.
The split is the real gateways' time up to the 90% mark, in percent: *computing / in the kernel / on disk / waiting for a core / asleep*. The machines also lost 8% to 10% of their CPU time.

| Phase | Limit | Simulated | Real processes | Split | Why the last were last |
|---|--:|---|---|---|---|
| **Trunk:** one flow's recovery, p50 / p99 | 45 | 53 / 195 | 102 / 381 | | Real: counters arrive every 100 ms |
| Other flows moved | 45 | 686 / 782 / 1583 | 687 / 798 / 1695 | 1.7 / 0.7 / 2.7 / 3.2 / 92 | Nothing sets them apart |
| Far ends followed | 114 | 718 / 835 / 1623 | 729 / 853 / 1715 | 1.8 / 0.8 / 2.7 / 3.4 / 91 | More flows |
| **Dark data center:** critical flows moved | 3019 | 3159 / 3318 / 4529 | 3285 / 3380 / 4325 | 1.4 / 0.7 / 1.8 / 2.5 / 94 | `failover_delay`. Real: more flows |
| **Busiest trunk:** one flow's recovery, p50 / p99 | 49 | 53 / 468 | 248 / 6875 | | Real: an overload of 1.8 s, and then rate limits, which are half of the run's avoidable time |
| Other flows moved | 73 | 469 / 727 / 1563 | 724 / 2044 / 2621 | 1.6 / 0.7 / 1.2 / 3.4 / 93 | Simulated: in the trunk's region. Real: nothing sets them apart |
| Far ends followed | 143 to 161 | 718 / 823 / 1577 | 731 / 859 / 2699 | 2.1 / 1.0 / 1.9 / 3.5 / 92 | More flows, in the trunk's region |
| **Median edit** applied | 107 to 111 | 133 / 152 / 217 | 204 / 227 / 383 | 1.2 / 0.6 / 6.6 / 5.4 / 86 | Distance. Real: stolen time, and a fault in the region |
| **One open,** p50 / p99 / max | 0 | 0 / 0.2 / 3924 | 0.6 / 11 / 3612 | | No recent packet on the path |

A flow recovers when its standby delivers, so the moves that follow are not urgent. Gateways compute for under 3% of a failover, and otherwise wait for evidence or for a grant.

| Simulated, seeds 101, 103 and 105 | `ea1317e`, seed 101 | Now | Target |
|---|--:|--:|--:|
| Both trunks: recovery p50; p99 in ms | 1,400; 2,110 | 53; 195 to 476 | 150; 600 |
| Priorities 2 and 3, p99 | | 129 to 179 | 300 |
| Avoidable time of all flows, % | 0.710 | 0.073 to 0.076 | 0.12 |
| Of critical flows | 0.062 | **0.037 to 0.038** | 0.02 |
| Overload after the busiest trunk fails, ms | 700 | 0 | 500 |

At `d02ba40c`, after a later fix of repair, seeds 101 and 103 have 0.074% and 0.072%, and `futile-search` costs a branch 291 kbit/s, and **823** at the 99th percentile (targets 300 and 800).
`main-job-busy` has no violation on seeds 1, 3 and 5 of `1a66f073`: 0.090% and **0.043%** are avoidable, and the p99 of its busiest trunk is 526 to **845** ms.
In `main-job`, the tuning seed 102 is harder: its busiest trunk has a median of **255 ms** and 0.112% is avoidable (`763c37c8`).

### What stands in the way

| Gap | Cause and measurement |
|---|---|
| The simulated median is 1.1 to 1.2 times the limit, but the busiest trunk's p99 is ten times | The flows that the first [grant](grants.md) does not admit wait for later rounds, because a hub does not know the capacity of the remaining trunks |
| Critical flows' avoidable time | The time to notice a dead data center. [Its bound](site-change.md#the-bound) with thin flows is 0.029% |
| The real median is 2 to 5 times the simulator's, and the p99 up to 15 times | [Counters that arrive every 100 ms](late-counters.md). The simulator reproduces it when it is given such reports. The built-in forwarder has not run at this size |
| `main-job-busy` with real processes | [One event for each flow](hub-threads.md#the-last-run-of-main-job-busy), on one thread of the hub |

## After repair and the first window of grants

3,000 gateways at `31e2c612`, one run each. The columns are those of the [next section](#after-path-groups-and-standbys). The simulation is seed 1. The real processes are seed 101, on [70 machines](full-size-runs.md)
that lost 10% to 12% of their CPU time. That run was conclusive and had no violation, but **it was not valid, so its times are upper bounds.**

| Phase | Limit | Simulated | Real processes | Split | Why the last were last |
|---|--:|---|---|---|---|
| **Trunk:** one flow's recovery, p50 / p99 | 45 | 53 / 199 | 117 / 302 | | |
| Other flows moved | 45 | 682 / 768 / 1592 | 693 / 804 / 2740 | 1.9 / 0.8 / 1.9 / 6 / 89 | Nothing sets them apart |
| Far ends followed | 114 | 713 / 824 / 1630 | 732 / 854 / 2772 | 1.8 / 0.8 / 2.3 / 7 / 88 | More flows |
| **Dark data center:** critical flows moved | 3025 | 3159 / 3322 / 3966 | 3279 / 3394 / 10474 | 1.5 / 0.7 / 1.4 / 6 / 90 | `failover_delay`. Real: stolen time, and waiting for a core |
| **Busiest trunk:** one flow's recovery, p50 / p99 | 49 | 53 / 470 | 262 / 6543 | | Real: rate limits are 55% of the run's avoidable time |
| Other flows moved | 68 | 463 / 722 / 2698 | 659 / 2084 / 2713 | 1.7 / 0.7 / 2.0 / 7 / 88 | In the trunk's region. Real: a late host |
| Far ends followed | 134 | 717 / 819 / 2730 | 746 / 898 / 2738 | 2.1 / 1.0 / 2.4 / 8 / 86 | More flows |
| **Median edit** applied | 91 | 113 / 132 / 195 | 209 / 252 / 1080 | 1.4 / 0.7 / 8.2 / 15 / 75 | Distance. Real: waiting for a core |
| **One open,** p50 / p99 / max | 0 | 0 / 0.2 / 3339 | 0.7 / 90 / 7877 | | No recent packet on the path. Real: a late host |

Simulated, 0.076% of all flow time and **0.039%** of the critical flows' is avoidable (targets 0.12 and 0.02), with no overload. `futile-search` costs a branch **318** kbit/s, and **890** at the 99th percentile (targets 300 and 800).

The simulated median is now within 1.2 times the limit. **What stands in the way:** the critical flows' time is [the change of site](site-change.md). On real machines the median is 2 to 5 times the simulator's,
and rate limits appear that the simulation lacks. The likely cause is that late packets look like a queue to grants and rate control; that was not traced.

## After path groups and standbys

3,000 gateways. Times are in ms from the fault or the request, for *half of the gateways / 90% / the last*, as the report's [`phases`](../docs/lab/report.md#phases) defines them and their limit.
The simulation is seed 101 of `3bbc3e38`. The real processes are seed 102 of `8b14e9d5`, on [70 machines](hub-threads.md). That run was conclusive and had no violation, but **it was not valid, so its times are upper bounds.**
Its split is the share of a gateway's time up to the 90% mark *in user code / in the kernel / on disk / waiting for a core / asleep*. Its machines lost 10% to 16% of their CPU time.

| Phase | Limit | Simulated | Real processes | Split | Why the last were last |
|---|--:|---|---|---|---|
| **Trunk:** one flow's recovery, p50 / p99 | 45 | 53 / 332 | 70 / 410 | | |
| Other flows moved | 45 | 684 / 777 / 1584 | 691 / 872 / 2757 | 1.6 / 0.8 / 0.4 / 10 / 87 | Real: waiting for a core |
| Far ends followed | 114 | 716 / 839 / 1618 | 731 / 946 / 2790 | 1.7 / 0.8 / 0.6 / 10 / 87 | More flows |
| **Dark data center:** critical flows moved | 3025 | 3196 / 3349 / 3596 | 3313 / 3423 / 5674 | 1.2 / 0.7 / 0.3 / 6 / 92 | `failover_delay`. Real: waiting for a core |
| **Busiest trunk:** one flow's recovery, p50 / p99 | 49 | 256 / 721 | 297 / 2062 | | Rounds of admission. Real: rate limits as well |
| Other flows moved | 77 | 691 / 776 / 2782 | 1397 / 1643 / 2775 | 1.3 / 0.7 / 0.2 / 5 / 92 | Distance. Why the real moves were later was not traced |
| Far ends followed | 166 | 719 / 830 / 2803 | 747 / 903 / 2802 | 1.9 / 1.0 / 0.2 / 7 / 90 | More flows, at the hub |
| **Median edit** applied | 103 | 158 / 173 / 201 | 232 / 265 / 491 | 1.1 / 0.6 / 3.6 / 9 / 85 | Distance. Real: stolen CPU time |
| **One open,** p50 / p99 / max | 0 | 0 / 0.2 / 2684 | 0.6 / 35 / 3855 | | No recent packet on the path. Real: a late host |

A flow now recovers when its copies start, so the time of its move hardly matters. A flow that its copies keep within its SLA is in no percentile, which was about a third of those on the first trunk.

| Simulated, seeds 101, 103 and 105, no violation | `ea1317e` | `3bbc3e38` | Target |
|---|--:|--:|--:|
| First trunk: recovery of all flows, p50 | 1,390 to 1,397 | 53 to 54 | 150 |
| Its p99 | 2,088 to 2,116 | 323 to 336 | 600 |
| Its p99 for priorities 2 and 3 | | 143 to 199 | 300 |
| Busiest trunk, p50 | 1,402 to 1,416 | **256 to 257** | 150 |
| Its p99 | 2,114 to 2,120 | **640 to 769** | 600 |
| Its p99 for priorities 2 and 3 | | **308 to 404** | 300 |
| Avoidable time of all flows, % | 0.706 to 0.730 | **0.122 to 0.135** | 0.12 |
| Of critical flows | 0.058 to 0.062 | **0.042 to 0.043** | 0.02 |
| Overload after the busiest trunk fails, ms | 460 to 700 | 0 to 190 | 500 |
| A branch's control traffic, kbit/s | 183 | 163 | |

On seed 101 of the same commit, without a violation, `main-job-busy` has 0.151% and 0.044% of avoidable time, recovers in 54 / 375 and 338 / 800 ms, and costs a branch **427 kbit/s**, which is 2.6 times `main-job`'s.
`futile-search` costs a branch 291 kbit/s, and **839** at the 99th percentile, against targets of 300 and 800.

The column of `ea1317e` is from the model with evenly spaced packets. [Uneven ones](simulator.md) changed its seed 101 from 0.710% to 0.714%, and from 0.062% to 0.057%.

**What stands in the way** is in [standbys](standby.md): the hub needs about four rounds to learn how much room its other trunks have, and the critical flows' time is nearly all the dark data center.
Gateways still sleep for about 90% of a failover. With 1.4 million flows on real machines, the limit is [the hubs' CPU time](hub-threads.md).

## After the bounded search, the failure deadline and grants

3,000 gateways, seed 101. Times are in ms from the fault or the request, for *half of the gateways / 90% / the last*. They are the report's [`phases`](../docs/lab/report.md#phases), which also defines the limit:
the network's delay for the last gateway, plus `failover_delay` for a change of site.

The simulation is of `76ca621d`, and has no violation. The real processes are the first of [three runs on 48 machines](real-processes-after-bounded-search.md), of `4342cfe5`. **That run was not valid, and broke promises
after the busiest trunk failed.** Its split is the share of a gateway's time up to the 90% mark *in user code / in the kernel / on disk / waiting for a core / asleep*. Its machines lost 13% to 17% of their CPU time.

| Phase | Limit | `ea1317e`, simulated | Simulated | Real processes | Split | Why the last were last |
|---|--:|---|---|---|---|---|
| **Trunk:** other flows moved | 45 | 1481 / 1988 / 2130 | 701 / 829 / 1747 | 723 / 947 / 3500 | 1.7 / 1.1 / 0.5 / 13 / 84 | Simulated: nothing sets them apart. Real: waiting for a core, or placed after the onset |
| Far ends followed | 114 | 1421 / 1900 / 2184 | 730 / 913 / 1777 | 798 / 1278 / 3527 | 1.8 / 1.3 / 0.4 / 14 / 83 | More flows |
| **Dark data center:** critical flows moved | 3018 | 3198 / 3408 / 3674 | 3192 / 3354 / 3707 | 3295 / 3429 / 5458 | 1.2 / 0.9 / 0.7 / 12 / 85 | `failover_delay`. Real: a late host |
| **Busiest trunk:** first flow moved | 49 | | 439 / 702 / 1392 | 873 / 2639 / 3980 | 1.6 / 1.1 / 0.6 / 18 / 79 | Distance. Real: a move to a relay, past the hub that had fallen behind |
| Other flows moved | 49 | 1691 / 2039 / 2780 | 717 / 876 / 1718 | 1655 / 2706 / 4350 | 1.7 / 1.1 / 0.7 / 19 / 78 | Real: a late host, or a move to a relay |
| Far ends followed | 124 | 1435 / 1915 / 2808 | 731 / 861 / 1740 | 798 / 1289 / 9603 | 1.9 / 1.2 / 0.6 / 16 / 80 | More flows. Real: computing, and waiting for a core |
| **Median edit** applied | 106 | | 156 / 172 / 206 | 356 / 423 / 787 | 1.1 / 0.9 / 0.9 / 20 / 77 | Distance. Real: waiting for a core |
| **One open,** p50 / p99 / max | 0 | 2.2 / 4 | 2.2 / 4.2 / 2685 | 3.4 / 245 / 3909 | | No recent packet on the path. Real: a late host |

The column of `ea1317e` comes from the former script. The simulated column leaves out flows whose copies avoid the fault, and the other two do not.

| Simulated, seeds 101, 103 and 105, no violation | `ea1317e` | `76ca621d` | Target |
|---|--:|--:|--:|
| First trunk: recovery of all flows, p50 | 1,390 to 1,397 | **453 to 492** | 150 |
| Its p99 | 2,088 to 2,116 | **1,009 to 1,059** | 600 |
| Busiest trunk, p50 | 1,402 to 1,416 | **535 to 584** | 150 |
| Its p99 | 2,114 to 2,120 | **1,075 to 1,116** | 600 |
| Priorities 2 and 3, p99, both trunks | | **874 to 1,142** | 300 |
| Avoidable time of all flows, % | 0.706 to 0.730 | **0.283 to 0.292** | 0.12 |
| Of critical flows | 0.058 to 0.062 | **0.056 to 0.059** | 0.02 |
| Overload after the busiest trunk fails, ms | 460 to 700 | 0 | 500 |
| A branch's control traffic, kbit/s | 183 | 180 to 181 | |

**What stands in the way.** Gateways still sleep for about 80% of a failover, and 95% of the avoidable time is spent on the dead path. Half of the gateways have moved a first flow 0.44 to 0.66 s after the fault:
that is detection by probes, and a round of [grants](grants.md). [Standbys](standby.md) have since shortened both. Of the critical flows' avoidable time, a third is the wait for a new flow's
synchronous write, which [path groups](path-groups.md) remove. With real processes the limit is the busiest hub, which does not keep up with its own trunk's failure.

Two runs of 310 real processes on ten cores, beside other jobs, were not valid: the gateways waited for the disk in one and for a core in the other.

## Before: `268be96`

**The largest size given was one machine with 32 cores** (virtual AMD EPYC, 128 GiB, one disk).
So the full size, 3,000 gateways, is simulated, and real processes ran at 683 and 310. All figures are of `268be96` with seed 101, from valid runs without a violation.

Times are in ms from the fault or the request. A cell is *gateways: half / 90% / last (+ long tail)*, and [the last of a second run].
A split is the percentage of time up to the 90% mark spent on *computing / sending and receiving / fsync / waiting for a core / asleep*.
Counts in the last column are of the simulated gateways beyond 90%.

| Phase | Limit | Simulated, 3,000 | Real processes, 683 | Split | Real processes, 310 | Split | Why the last were last |
|---|--:|---|---|---|---|---|---|
| **Trunk:** first path `down` | 44 | Not recorded | 218: 297 / 462 / 863 (+401) [2542] | 1.2 / 0.3 / 0.7 / 2.1 / 96 | 100: 223 / 407 / 716 (+309) | 1.1 / 0.3 / 0.4 / 1.1 / 97 | Waiting for probes to time out. At 683 the last was also 19% in the run queue |
| Critical flows moved | 44 | 492: 1286 / 1625 / 1946 (+321) | 112: 1363 / 1709 / 1893 (+184) [3186] | 1.9 / 0.4 / 8.8 / 20.9 / 68 | 50: 1340 / 1623 / 1727 (+104) | 1.9 / 0.3 / 1.7 / 3.3 / 93 | All 50 had a second path, which carries the flow meanwhile. Only 20 critical flows left their SLA, for at most 540 ms |
| Other flows moved | 44 | 883: 1505 / 1998 / 2785 (+787) | 191: 1500 / 2002 / 2165 (+163) [3174] | 1.8 / 0.3 / 10.1 / 23.5 / 64 | 89: 1491 / 1983 / 2145 (+162) | 1.6 / 0.3 / 2.2 / 3.2 / 93 | More work: a median of 7 flows against 2, each of which waits up to 2.1 s. The last was in its dwell time (2.8 s) |
| Far ends followed | 106 | 859: 1429 / 1920 / 2804 (+884) | 222: 1418 / 1805 / 2186 (+381) [3217] | 2.2 / 0.4 / 8.5 / 20.2 / 69 | 101: 1477 / 1841 / 2164 (+323) | 2.0 / 0.4 / 1.8 / 3.2 / 93 | Waiting for the owner: a binding follows its move by 19 ms (p99 60) |
| **Dark data center:** first path `down` | 20 | Not recorded | 170: 426 / 694 / 3210 (+2516) [509] | 1.5 / 0.4 / 15.9 / 50.8 / 31 | 70: 200 / 238 / 299 (+61) | 1.2 / 0.2 / 0.4 / 1.1 / 97 | A slower machine: at 683, half of the time went to the run queue |
| Flows moved to another site | 3014 | 628: 3196 / 3351 / 4150 (+799) | 170: 3544 / 3945 / 7093 (+3148) [4605] | 1.8 / 0.3 / 15.1 / 38.0 / 45 | 69: 3303 / 3456 / 3524 (+68) | 1.6 / 0.2 / 2.1 / 3.5 / 93 | `failover_delay`. The last was placed on the dead site after the fault. At 683, the last was 36% in the run queue |
| The other sites followed | 3028 | 4: 3450 / 4133 / 4133 (+0) | 3: 6232 / 6767 / 6767 (+0) [4594] | 26.1 / 6.9 / 4.3 / 69.7 / 0 | 4: 3428 / 3508 / 3508 (+0) | 12.3 / 2.5 / 0.5 / 6.7 / 78 | Waiting for the last owner |
| **Busiest trunk:** first path `down` | 48 | Not recorded | 574: 263 / 431 / 1008 (+577) [1383] | 1.4 / 0.3 / 0.6 / 2.0 / 96 | 265: 189 / 315 / 668 (+353) | 1.4 / 0.3 / 0.4 / 1.4 / 96 | A slower machine: at 683, the last was 69% in the run queue |
| Critical flows moved | 49 | 1574: 1293 / 1504 / 1742 (+238) | 364: 1376 / 1603 / 1789 (+186) [1989] | 1.8 / 0.3 / 9.8 / 23.8 / 64 | 185: 1307 / 1578 / 1750 (+172) | 1.5 / 0.3 / 1.8 / 3.9 / 92 | All 158 had a second path. No critical flow left its SLA |
| Other flows moved | 49 | 2448: 1689 / 2042 / 2759 (+717) | 566: 1619 / 2059 / 2267 (+208) [3511] | 1.9 / 0.3 / 11.3 / 27.5 / 59 | 261: 1722 / 2082 / 2185 (+103) | 1.6 / 0.3 / 1.9 / 3.6 / 93 | The same waits. The last was in its dwell time |
| Far ends followed | 149 | 985: 1429 / 1886 / 2783 (+897) | 222: 1439 / 1847 / 2348 (+501) [3537] | 2.5 / 0.5 / 10.0 / 24.5 / 62 | 99: 1486 / 1970 / 2252 (+282) | 2.0 / 0.4 / 1.9 / 4.0 / 92 | Waiting for the owner: 21 ms (p99 71) |
| **Edit,** request until applied: median of 45 | 45 | 2999: 151 / 162 / 218 (+56) | 682: 357 / 449 / 509 (+60) [560] | 1.8 / 0.3 / 25.5 / 48.4 / 24 | 309: 190 / 195 / 206 (+11) | 1.8 / 0.2 / 12.4 / 4.8 / 81 | Distance: Europe has 111 of the last 300. At 683, all share one disk |
| Slowest of the 45 | 45 | 2999: 174 / 212 / 336 (+124) | 682: 981 / 1140 / 1205 (+65) [1057] | 1.6 / 0.3 / 77.3 / 43.4 / 0 | 309: 362 / 395 / 407 (+12) | 1.8 / 0.2 / 27.6 / 6.5 / 64 | A fault: 255 of the last 300 are in the region whose data center had just restarted. At 683, fsync |
| **One flow open:** p50 / p99 / max | One fsync | 2.2 / 4.2 / 2751 | 4.1 / 300 / 2940 | fsync: 2.8 / 206 ms | 1.9 / 42 / 3467 | fsync: 0.8 / 18 ms | 723 of the 806 opens over 10 ms, of 179,044, had no fresh measurement and waited for a test |
| **One edit's reply:** p50 / p99 | 123 / 164 | 141 / 182 | 154 / 284 | | 142 / 306 | | Round trips. With 45 edits, p99 is the maximum |

**The limit** is the network's, for the last gateway. Silence shows one one-way delay after a failure, the far end needs another, and a change of site needs the 3 s of `failover_delay`.
An edit must reach the leader, a quorum and the farthest gateway. These use the shortest delay seen on each tunnel, which jitter makes optimistic. The reply's limit is the report's `commit_floor_ms`.

**The split** comes from each thread's `schedstat` every 100 ms, `perf` stack samples and ext4's fsync tracepoints. Threads overlap, so it can exceed 100%. *Asleep* is the remainder, a wait for a timer or a packet.
Not measured: which of those two, any split or detection time in the simulation, and real packets (data traffic is modelled). Flows that ended before they moved are left out: 4% to 25% at 3,000.

A script printed this table. The report's [`phases`](../docs/lab/report.md#phases) has replaced it:

```sh
make build
bin/pathmesh-lab run main-job --seed 101 --simulate --output out
bin/pathmesh-lab run main-job --seed 101 --scale 0.225 --output out    # or 0.1
```

### Limits and hard cases

- **More processes.** Without the profiler, single runs of 310, 461, 683 and 853 were valid, and those of 937 and 1,021 were not. The cores that run gateways ran out: about 91% busy in the busiest second at 853,
  98% at 937 and 100% at 1,021, where flow events came 10.7 s late. With the profiler, 0 of 3 runs were valid at 853, and 2 of 3 at 683 and at 310. The machine's host had other tenants.
  Four of those seven invalid runs also reported violations, up to 732 of the dwell time. Such verdicts prove nothing, and were not traced.
- **A carrier fails everywhere** (`carrier-outage`, simulated, 3,000): no violation. Critical flows recover in 344 ms (p99 891). All flows take 1,275 ms (p99 5,788), and the slowest 31.8 s:
  it moved to cellular after 1.4 s, missed its SLA there and moved again when its dwell time ended.
- **`uplink-failure-with-edits`** (real, 310, 50 inventory edits): 3 of 3 runs valid, with no violation. No critical flow left its SLA; the others' p99 was 2.1 to 2.2 s.
- **A hub restarts under a quota** of twice its steady CPU time (real, about 300): two valid runs, with no violation and no failover from 10 s after the repair. A third was invalid.

### What stood in the way

Timers do, and computation does not: at 310, gateways compute for 2% of a trunk's failover and sleep for over 90%. They detect it in 0.2 s, which is 4 to 5 times the limit.
Flows that are not critical then wait until about 2 s, because a filling queue [looks the same](../docs/design/failover.md#an-example). On one machine the shared disk comes next: every gateway syncs every version.

The fixes since `a5dadaf` have a cost (real, 310, alternating, two valid runs of three for each). Half of the gateways have moved their other flows off the trunk after 1.5 s instead of 0.5 to 0.6 s.
After the busiest trunk fails, the p99 of all flows' recovery is 5.4 to 5.5 s instead of 1.9 s, although the last move is no later; that was not traced. The median open takes 1.9 to 2.3 ms instead of 0.5,
and a branch 1.4% to 1.6% of a core instead of 1.0% to 1.1%. In return, the slowest critical flow recovers from the dark data center in 3.5 s, where `a5dadaf` left it for the whole 12 s.
