# Herding

## The problem

In `herd`, 17,000 flows and 4 Gbit/s must leave a trunk. The alternative that every gateway prefers has 0.8 Gbit/s to
spare. Under `conventional` it is overloaded for 52 s and its load swings by half of the region's traffic.

## What each mechanism gains alone

Simulated, 608 gateways, seed 1. Each row removes one mechanism. Cells give the avoidable share of critical time, the
avoidable flow-seconds of all flows, and `overload_ms`.

| Variant | `herd-elastic` | `busy-trunk-failure` |
|---|---|---|
| Complete | 0.088%, 4,498, 0 | 0.054%, 2,697, 0 |
| Without queue reports | 3.903%, 38,048, 30,310 | 3.147%, 28,311, 12,870 |
| Without pooled loss | 0.728%, 16,862, 0 | not run |
| Without spreading | 0.172%, 5,214, 1,920 | 0.054%, 2,692, 320 |
| Without immediate reports | 0.102%, 5,376, 0 | 0.054%, 2,811, 0 |
| Without yielding | 0.087%, 5,356, 0 | 0.054%, 2,689, 410 |
| Without pacing | 0.088%, **2,813**, 280 | 0.290%, 3,238, 1,140 |

The queue report does nearly everything. A branch cannot resolve 1 ms of growth under 2 ms of jitter, but the hub can,
in 100 ms. Pacing costs bulk flows time whenever the alternatives happen to cope. It stays because it is what protects
critical flows when they do not.

## Local weights against granted shares

In the granted design (commit `abaef5a`), the receiving gateway extrapolates each uplink's headroom from the growth of
its load and of its queue, and grants shares in proportion. In the local design it reports the growth alone, and each
sender weighs paths by exp(−growth). Same setting and cells as above:

| Scenario | Local (chosen) | Granted |
|---|---|---|
| `herd-elastic` | 0.088%, 4,498, 0 | 0.090%, 4,993, 0 |
| `herd-reversed` | 0.119%, 4,447, 0 | 0.148%, 5,215, 1,650 |
| `herd-no-queue-delay` | 0.092%, 5,249, 9,550 | 0.117%, 5,254, 8,300 |
| `busy-trunk-failure` | 0.054%, 2,697, 0 | 0.056%, 3,119, 0 |
| `trunk-capacity-loss` | 0.061%, 3,693, 4,290 | 0.061%, 4,301, 7,000 |

The totals flatter the local design: its weights had diverted 12% of the flows from the trunk during warmup. Per
affected flow the two are equal. Grants overloaded more, probably because delay is convex in load, so that a linear
extrapolation overstates the headroom. They need more code and state, so they were removed.

## What failed

- **No pacing after a failure.** 0.63% of critical time in `busy-trunk-failure`, against 0.054%.
- **Strong class separation.** Sending nearly all bulk to the path that critical flows do not take is a bet that this
  path is the large one. With weights 1, 0.25 and 0.1 for a shared uplink, `herd-no-queue-delay` gave 0.44%, 0.10% and
  0.07%, but `herd-reversed`, written to test that bet, gave 0.12%, 0.44% and 0.65%. The weight is now 0.5.
- **The median over 600 ms.** It lags by 300 ms. Also testing the newest 32 samples took those two scenarios from 0.33%
  and 0.21% to 0.09% and 0.10% (457 gateways). Faster feedback did more than any weight.
- **Yielding three times faster.** Flows bounced into the other queue: 0.93% in `herd-reversed`, against 0.44%.
- **Drifting back for a saving of 20 points.** Each such move starts a dwell, and the next fault found those flows
  bound for up to 30 s. They were the whole tail of `brownout` and `herd`. The threshold is now 50.

## Excess demand is not solved

In `excess-demand` (310 gateways), critical flows are avoidably out of their SLA for 12.0% of their time under
`conventional`, 11.7% with plain lowest cost, 9.7% with low priorities preferring one overflow uplink, and 4.4% if the
backup policy also permits shedding. For 15 s the small trunk stays clean. Then its queue stands, a standing queue shows
no growth, and it is within the bulk SLA. The load does not oscillate (swing 11% against 53%).

A stronger preference did not help (9.9%), and the present one already takes `all-carriers-degraded` from a
`cost_ratio` of 1.04 to 1.18, because loss from excess demand and loss from a fault look alike after 5 s. Next to try:
a configured base round-trip time or capacity per trunk, which is not a measurement and so does not expire.

## Feedback lag in a small mesh

With 160 simulated gateways, bulk flows sometimes overloaded the trunk that the critical flows had just taken, and the dwell
time held them there. Critical p99 over eight seeds, in ms:

| Variant | Worst | Seeds over 1,500 |
|---|---|---|
| Before | 2,135 | 2 |
| Less weight for the critical flows' uplinks (0.35 for 0.5) | 2,025 | 2, and two more in `herd-reversed` |
| A median of the newest 16 samples instead of 32 | 4,142 | 5 |
| Pacing flows from 96 kbit/s instead of 128 | 1,995 | 2 |
| A relay with findings assesses its pools in every tick (chosen) | 1,295 | 0 |

Eight seeds were too few. When unrelated changes shifted the probe phases, the test's seed 3 failed, and 32 seeds showed
that the tail had remained. Bulk flows fill the small trunk in 0.4 s, and the feedback takes 0.3 s. Means over the 32:

| Variant | Seeds over 1,500 | `overload_ms` | Avoidable flow-seconds: critical, all |
|---|---|---|---|
| The above | 5 | 1,168 | 133, 1,423 |
| With the unrelated changes | 9 | 1,194 | 144, 1,432 |
| And also testing the newest 14 samples | 9 | 1,392 | 151, 1,453 |
| Or a growth sample every 140 ms, not 400 | 7 | 1,428 | 134, 1,335 |
| Or a step of 750 ms, not 600 | 8 | 1,386 | 174, 1,615 |
| Or half the rate for 400 ms | 7 | 1,032 | 139, 1,497 |
| Or a third of the rate for 400 ms, step 520 ms | 7 | 982 | 135, 1,461 |
| Or half the rate for 500 ms, step 540 ms (chosen) | 6 | 979 | 136, 1,450 |

The choice passes the test's three seeds, which were among the 32, and the counts differ by no more than chance. On the held-out
seeds 33 to 64, the first row gave 5 misses and 1,169 ms, the second 9 and 1,512, and the chosen one 7 and 1,573. So
the tail is not fixed: about one seed in five misses at this size. Next to try: the hub hands out shares of its trunks' headroom.

A larger sample settled whether to keep the half rate. On seeds 65 to 256 it missed 39 times, against 40 without it, and its
mean p99 differed by 28 ± 43 ms (standard error). It does shorten `overload_ms`, by 142 ± 39 from 1,235, for 2% more avoidable time of all flows. It stays for that.

A hub now does hand them out, on request: see [grants](grants.md).

## A regression in the suite's `herd`

With path groups, the family `herd` had 1.8 to 2.1 times the saved baseline's avoidable time, all of it rate limits in seed 4. It was 0.52 times without rate control and 0.74 without redundancy,
so the guess was that copies filled a trunk which barely sufficed. No trunk was full: [background loss kept the limits of one brief overload alive](false-rate-limits.md).
