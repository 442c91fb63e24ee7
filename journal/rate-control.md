# Rate control

## Problem

When a trunk was short of capacity, critical flows lost packets like all others: 12.5% of critical time was avoidable in
`excess-demand`. A fluid model had shown that senders with per-priority delay targets can order a link that they know
nothing about. It assumed a known base delay, and left out policers, foreign traffic and route changes.

All figures are simulated, single runs, with the modelled data plane. *Short excess* is the first 40 s of `excess-demand` at scale 0.05.
*Bufferbloat* is that suite family's seed 2 with 60 gateways. *Cellular* is `cellular-rush` for 25 s with 70 of 151 branches in the
failed region and a 41 Mbit/s trunk. Its critical flows and their probes need 25 Mbit/s and all flows 55, and the failover alone costs 2.0%.

## Who computes the rate

| Avoidable time, critical / all | Short excess | Bufferbloat | Cellular |
|---|---|---|---|
| Senders derive limits from reports (kept) | 0.37% / 10.0% | 0.94% / 1.8% | 8.0% / 16.5% |
| Receivers grant rates (commit `594955a`) | 0.42% / 12.3% | 1.92% / 2.5% | 7.4% / 15.9% |

Both use the same detector and control law, which were tuned with the first. A granting receiver runs one controller for each
congested risk group on the mean of its paths' signals, and gives each path an equal share of its declared rate. The mean
has less noise, which probably explains the gain on cellular links. But a receiver knows only declared rates, and a greedy transfer
declares ten times what it sends, so its first cut misses. Grants also cost more messages (283 against 265 kbit/s of control
traffic a branch), and a lost one matters, where a lost report does not.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Cut in proportion to every report, as in the fluid model | Reports from a 900 ms buffer are stale for a second, so the limit fell to its floor and needed 10 s to return. Goodput 22.5% against 37% without limits, and swings of 50% | An estimate that falls once per feedback delay, and a separate term that drains the queue. The settled swing is under 10% |
| Bound a transfer's rate by the path's packet count | No gain (23.5%): the model's count of an elastic flow is not its load | The data plane counts bytes by priority: 30.6% |
| Take any surge of packets with a delay as congestion | A 130 ms spike releases its packets together. `noisy-day` had 2.8 times the avoidable time of all flows | Allow for the held packets: 1.07 times |
| Judge loss on each path alone | Behind a policer, 50 senders were bad for 60 s of 60. Thin paths saw no loss and grew; the others yielded to no effect, concluded that the loss was random, and let go | Report a congested group's pooled loss (25 s), rise later after loss without a queue (17 s), keep the episode open on any report (6 s) |
| Equal cuts for all priorities above their targets | Priority 3 got 74% to 85% of its demand while priority 7 exceeded its remainder | Weights by priority: 97% and more |
| Give up after 1.5 s without improvement | In *cellular*, loss started tests and searches that added 20 Mbit/s as fast as the senders yielded. They gave up, and the trunk stayed collapsed: 22.6% | Wait 2.5 s longer when there are both delay and loss: 10.0% |
| Raise the gain with each successive cut | *Cellular* 8.0%, but 50 senders behind a 20 ms buffer were bad for 4 s of 60 | A gain from the share of local traffic that does not yield |
| A baseline from single periods | Its margin for jitter hid 15 ms of queue on cellular paths, and their background loss reset it | Also a mean of 64 packets, and no reset on loss alone: 8.9% to 7.6% |
| Leave the prober alone | Holding back optional probes and failover searches on congested metered paths first gained little (*cellular* 7.6% to 6.5%). After unrelated changes to routing, the trunk collapsed again without it (25%), even with a wait of 7.5 s (23%) | Hold them back: 7.9% |

Two details were necessary from the start. A sum of transit times modulo 2³² does not determine their mean, so the counters
also hold the latest one. And a greedy flow can fill a buffer before the receiver's first reading, so probes bound the baseline.
The two kinds of timestamp agree modulo 2³⁵ ns.

## Costs

Random loss cannot be told from a policer without yielding for a moment. That raises the avoidable time of all flows in the suite's
loss and drift families, as does throttling a flow whose SLA would have tolerated the loss.

The lab does not model the forwarder's own shapers, so the simulated bufferbloat figures are those of rate control alone. Most of what
remains there is the first transfer on each path, which fills the buffer once.

A change of the link's rate shows on thin paths only after a second or more, and the probes that loss provokes arrive sooner.
What keeps `cellular-rush` from its target is mostly the queue's periodic peak, for which a payment on a cellular path has no slack.

With the probes held back, `cellular-rush` at scale 0.2 went from 1.55% to 1.20%, and `excess-demand` at scale 0.05 had 0.155% (seed 11).

## Figures before second paths

[Simulated](../docs/lab/simulator.md) at commit `70c0f5f`, one run each with `--seed 11`, without and with rate control (`--disable rate-control`):

| Scenario | Gateways | Avoidable critical time | Of all flows | Goodput | Control traffic of a branch |
|---|---|---|---|---|---|
| `excess-demand`, `--scale 0.05` | 162 | 12.5% → 0.15% | 26.2% → 10.6% | 87.8% → 84.2% | 362 → 146 kbit/s |
| `cellular-rush`, `--scale 0.2` | 608 | 6.0% → 1.4% | 5.2% → 4.8% | 96.5% → 96.3% | 223 → 157 kbit/s |
| `veltora`, `--scale 0.05` | 162 | 0.000% in both | 0.00% in both | 99.975% in both | 136 kbit/s in both |

In `excess-demand` the trunks stay 92% to 99% used, priority 3 gets 98% of its demand and priority 7 gets 71%. The cellular trunk stays 98% used,
but its queue peaks at 20 to 55 ms every few seconds, which a payment's 80 ms does not allow. So `cellular-rush` misses its target of 0.4%.

The first 30 s of `excess-demand`, in which the onset weighs more, had 0.74% with 70 real processes, and 0.82% with [real packets](../docs/lab/packets.md) at 49 sites.
The scheduler's entry has the figures for [one call beside real transfers](scheduler.md#congestion).

The [suite](../docs/lab/suite.md), with `--seed-set reporting --gateways 60 --seeds 4`:

| Family | Avoidable critical time | Of all flows | Goodput |
|---|---|---|---|
| `bufferbloat` | 6.2% → 0.61% | 7.0% → 2.2% | 46% → 37% |
| `excess-demand` | 5.8% → 1.1% | 11.6% → 9.6% | 96% → 91% |
| `cellular-failover` | 0.39% in both | 0.38% in both | 95% in both |

Two of the four `bufferbloat` runs without rate control broke the dwell promise, so their figures serve only for comparison. In the other 15 families
(40 gateways, 2 seeds), critical time changes by a factor of 0.88 to 1.11. That of all flows rises by up to 1.55 under light loss, drift and handovers.
