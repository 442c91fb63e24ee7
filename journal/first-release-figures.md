# Figures of release 0.1

These tables, from several commits, were in `docs/performance.md` before `make figures` generated it.

## Figures

```sh
pathmesh-lab run SCENARIO --seed N [--strategy conventional] --simulate    # 3,000 gateways
pathmesh-lab run SCENARIO --seed N [--strategy conventional] --scale 0.1   # 310 processes
```

Cells give the range over seeds 101 to 103; tuning used seeds 1 to 3. Times are in milliseconds, and where a row covers
several events it shows the worst. *Critical* means priority 0 and 1. [The report](../docs/lab/report.md) defines each figure.
Misses are bold. *Baseline* is the default strategy at commit `3c2c076`, on seed 101.

The `uplink-failure`, `trunk-failure` and `herd` figures are from commit `61516fb` (`3d875ce` for `conventional` in the first two), on one virtual machine with 32 AMD
EPYC cores. All others, and the last column for the first two scenarios,
are from `5b950df` or earlier. Their processes ran on 8-core machines: one per run for `conventional`,
and three for the default. Five scenarios ran twice per seed, and 3 of those 36 default runs were not valid and are
left out. No run in the table violated a promise.

| Scenario | Figure | Target | Simulated | Simulated, `conventional` | Simulated, baseline | Processes | Processes, `conventional` |
|---|---|---|---|---|---|---|---|
| `uplink-failure` | Avoidable, critical (%) | 0.1 | 0.036–0.037 | 0.705–0.723 | 0.039 | 0.039–0.043 | 0.664–0.703 |
|  | Critical p99, both or inbound | 250 | **216–251** | 4,163–4,192 | 692 | **247–274** | 4,135–4,255 |
|  | Critical p99, outbound | 400 | 316–359 | 4,195–4,236 | 343 | 363–396 | 4,194–4,204 |
|  | All flows p99 | 1,000 | 355–371 | 4,202–4,231 | 374 | 383–403 | 4,208–4,235 |
| `trunk-failure` | Avoidable, critical (%) | 0.1 | 0.038–0.039 | 0.628–0.653 | 0.034 | 0.046–0.056 | 0.660–0.855 |
|  | Critical p99 | 500 | 441–478 | 5,115–5,185 | 472 | **393–522** | 5,479–5,557 |
|  | All flows p99 | 3,000 | 2,036–2,103 | 5,105–5,175 | 1,188 | 2,051–2,380 | 5,479–5,556 |
| `dark-datacenter` | Avoidable, critical (%) | 0.1 | 0.038–0.043 | 0.495–0.527 | 0.063 | 0.057–0.094 | 0.555–0.637 |
|  | Critical p99 | 500 | 401–435 | 4,103–4,136 | 606 | **592–603** | 4,088–4,155 |
|  | All flows p99 | 3,000 | 401–435 | 4,109–4,136 | 606 | 592–603 | 4,088–4,155 |
| `last-uplink` | Avoidable, critical (%) | 0.1 | 0.013–0.019 | 0.087–0.106 | 0.020 | 0.016–0.022 | 0.053–0.098 |
|  | Critical p99 | 1,000 | 801–834 | 8,571–9,135 | 802 | 659–886 | 4,075–8,826 |
|  | NAT rebind, all flows p99 | 1,500 | 240–262 | 296–369 | 584 | 230–265 | 253–310 |
|  | Off cellular 60 s after repair (%) | 95 | 100 | 100 | 100 | 100 | 100 |
| `brownout` | Avoidable, critical (%) | 0.3 | 0.121–0.133 | 1.256–1.311 | 0.147 | 0.177–0.279 | 1.469–1.603 |
|  | Critical p99, delay | 1,500 | 719–725 | 4,540–4,646 | 797 | 680–766 | 12,520–15,000 |
|  | Critical p99, jitter | 1,500 | 1,180–1,369 | 5,547–8,785 | 1,080 | **1,116–1,695** | 5,094–15,000 |
|  | Critical p99, 10% loss | 1,500 | 468–502 | 15,000 | 535 | **537–11,833** | 14,999–15,000 |
|  | Critical p99, 2% loss | 5,000 | 794–1,573 | 22,000 | 7,726 | 1,287–4,893 | 22,000 |
| `herd` | Avoidable, critical (%) | 0.1 | 0.036–0.042 | 1.61–2.97 | 0.042 | 0.048–0.065 | 3.33–6.09 |
|  | Avoidable, all (1,000 flow-s) | ÷ 20 | **19.9–20.3** | 265.2–543.5 | 23.6 | 2.2–2.6 | 65.2–109.7 |
|  | `overload_ms` | 5,000 | 0–70 | 25,360–54,810 | 0 | 200–750 | 59,690–99,811 |
|  | `load_swing_percent` | 10 | 1.4–2.4 | 34.5–41.1 | 1.6 | 4.1–5.4 | 45.6–66.4 |
| `veltora` | Moves on a failure verdict | 0 | 0 | 0 | 0 | 0 | 0 |
|  | Flows moved, worst policy (%) | 1 | 0.10–0.19 | 5.59–5.67 | 0.27 | **0.04–1.87** | 6.25–7.55 |
|  | `cost_ratio` | 1.15 | 1.04–1.05 | 1.03–1.04 | 1.05 | **1.13–1.20** | 1.03 |
|  | Control traffic (kbit/s) | 200 | 165–166 | 127 | 165 | 166–169 | 125–129 |
|  | Busiest second (kbit/s) | 1,000 | 189 | 168–169 | 188 | 190–210 | 165–173 |
|  | Idle metered uplink (GB/month) | 1 | 0.37 | 0.43 | 0.37 | 0.37 | 0.42–0.43 |
|  | New peer, p99 beyond 2 round trips | 50 | **55–59** | 56–60 | 55 | **67–140** | 42–66 |
|  | Both behind NAT, beyond 4 | 50 | 0 | 0 | 209 | 0–4 | 0 |

The default's avoidable critical time is at most a fifth of `conventional`'s, except in `last-uplink` as processes
(0.22 to 0.32) and in `split`. As processes, `last-uplink`, `dark-datacenter` and `region-cut` left no flow unrecovered. Two of
the three simulated `uplink-failure` runs left one.

| Miss | Cause |
|---|---|
| Uplink p99 | The floor is about 250 ms for the 1% of flows that cross the Atlantic and are owned by the far end: 100 ms to rule out a spike, then a notice and a binding |
| `herd`, simulated | The ratios are 22.2, 27.4 and 13.3. The default is steady, but `conventional` varies twofold between seeds |
| Other process figures | Scheduling, and the real delay between the three machines, which also distorts the shortest paths. On one machine `veltora` has a `cost_ratio` of 1.05. A run at this scale has only 100 to 200 samples per event, so its p99 is nearly its maximum: one flow that is bound by its dwell time sets it |
| New peer | The median is 0. A flow to an unmeasured site waits for its preferred path, which may be behind a NAT |
| `split`: 1.13% avoidable (`conventional` 1.19%); `process-faults`: 0.41% | In `split`, 96% of it is flows that were refused during the partition and count for their whole planned life after it heals. `process-faults` has seven faults in 90 s |

While `split` heals, a branch's busiest second is 373 kbit/s on average (simulated) or 401 kbit/s (processes).

## Harder scenarios

Simulated, 3,000 gateways, seed 101, default strategy. Each file in `scenarios/` says what it does. No promise was violated.

| Scenario | Avoidable, critical | `overload_ms` | `load_swing_percent` | Note |
|---|---|---|---|---|
| `herd-partial-repair` | 0.057% | 0 | 22.0 | No overload after the repair |
| `herd-reversed` | 0.118% | 0 | 3.3 | The same recovery as `herd`, in a shorter run |
| `herd-elastic` | 0.083% | 0 | 1.3 |  |
| `herd-no-queue-delay` | 0.091% | 12,610 | 8.3 | With no early signal, the load repeatedly touches the capacity |
| `busy-trunk-failure` | 0.053% | 0 | 1.2 | Critical p99 338 ms |
| `trunk-capacity-loss` | 0.069% | 3,790 | 7.5 |  |
| `hub-bottleneck` | 0.113% | 970 | 17.6 |  |
| `all-carriers-degraded` | 0.005% | 0 | 3.9 | `cost_ratio` after 35 s: 1.24 for the 4,918 flows from the private trunk; 1.07 for 1,851 and 1.86 for 605 from the others |
| `bursty-loss` | 0.287% | 0 | 0.0 | Nothing shows before the first outage |
| `latency-spikes` | 0.207% | 0 | 5.2 | The spikes themselves. About 4,800 moves, in a run where both ends of some paths spike together |
| `two-peers` | 0.322% | 0 | 0.0 | Critical p99 is 303 ms after a failure, but 4.3 s at 10% loss |
| `excess-demand` | 9.494% | 88,550 | 10.2 | Without [rate control](../docs/design/rate-control.md) |

![Load of the midwest trunks in `herd` with 3,000 simulated gateways, under both strategies](herd-load.svg)
