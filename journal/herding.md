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

## The root cause of that regression

It returned after later changes of timing, so the fix above had only avoided it. A timeline of seed 4 showed the mechanism. New flows fill a trunk with a policer by 2%, and it drops packets of every flow. Then two things go wrong, and neither depends on timing:

- **Every flow leaves.** The estimates remember the loss for 10 s, so three quarters of the load moved within a second, most of it after the loss had stopped. That overloaded the other trunk.
- **The limits outlast their cause.** A sender cannot tell its own cuts from the departure of others, so its limit rose as slowly as on a full link. Flows were throttled for 6 s on a trunk that was half empty. That was 764 of 903 avoidable flow-seconds.

Timing only decides whether a run has such an overload. So the changes were measured on that network with other seeds for its traffic. Simulated, 40 gateways, `--hub-load 3000`, mean avoidable % of all flows:

| Change | Seeds 4 to 16 |
|---|--:|
| Before | 2.72 |
| **Limits rise by the headroom**, up to 0.8 of what the full link delivered (`50b0e3bc`) | 2.50 |
| The same up to 0.85; up to 0.9 | 1.21; 1.83 |
| **Up to 0.8, and flows stay once the loss has stopped** | 1.21 |
| The same up to 0.9; up to 0.97 | 1.26; 1.38 |

Single runs range from 0.2% to 5%, and other changes to routing lie between the rows, so the first rows differ by little more than chance. The last change halved the time in six of ten paired seeds, and raised it in one.
It left 15 runs of the families with random loss as they were. Staying without the headroom was worse on two of four seeds, because the flows that stay are the ones that are limited.
A share of 0.97 fails the package's tests with a policer. From 0.75 to 0.9, the test with 50 senders and a buffer of 20 ms passes or fails by chance, as it did before: its mean over twelve other seeds is 0.94 s at 0.8, and 1.02 s without headroom, against a bound of 1.2 s.

| What failed (not committed) | Result |
|---|---|
| The headroom of each shard's own paths, from the mean rate during congestion | No gain. A shard whose flows had stayed saw no headroom, and the signal lags behind the load by 300 ms, which lowered the mean by a tenth. Its reports also had the type of another message, and were ignored |
| Headroom on a link with one sender | It overshoots on a long path, and that sender already returns to its proven rate |
| A faster release after a short congestion | No gain: nearly every congestion had had another within 30 s |
| No experiment for loss under 2.5% | Repair needs its verdict before it adds parity |

The family without hub load now has 0.18 of the time that it had at `9412f11a`, but mostly because seed 4 no longer overloads a trunk. With hub load it does, and is unchanged.
The hub's outbound direction there never had reports for half of its load, so it saw no headroom. A quarter as the threshold gained nothing on eight seeds (1.93% against 1.80%). That 1.80% is of `60a327f5`, so the gain of both changes is between a third and a half.

An independent, model-made review found that the end of an overload depended on a tolerance of minutes, against P4, and that it kept flows on metered paths. `8e0ed052` fixes both.
It also noted that recurring loss counts as ended in each gap, until an experiment rejects it. Three seeds of `bursty-trunk-loss` were identical with and without the change; an overload that recurs every few seconds was measured only in `excess-demand`, whose four seeds changed by under 15%.

### The swing of the scenario

In `herd` at scale 0.03, seed 2, both remaining trunks are 98% full. The large one overflows by 1.5%, 16 groups yield within 0.4 s, and the small one gets 25% too much. Its loss then drove out all of its flows, as above.
Five seeds at scale 0.02, the first 68 s, sums:

| | Overload, s | Swing, % | Avoidable % of all flows |
|---|--:|--:|--:|
| Before | 100 | 54 | 13.4 |
| Yielding in proportion to a queue of 300 ms, alone | 93 | 43 | 11.1 |
| Yielding only with a grant, alone | 97 | 54 | 12.4 |
| **Headroom**, at 0.85 and at 0.8 | 82, 88 | 45, 56 | 12.4, 12.4 |
| And yielding with the square of a queue below 100 ms | 110 | 48 | 13.0 |

Slower yielding trades swing for overload, and was not kept. **What stands in the way** is the size of a step. At that scale one group is about 1.5% of the small trunk, its whole margin, and the feedback takes 0.4 s, in which a dozen move.
With 3,000 gateways a group is thirty times smaller against the trunk: seed 102 has a swing of 2.3% and no overload.
