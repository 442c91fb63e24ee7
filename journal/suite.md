# Measuring on networks that nobody tuned for

## Problem

The built-in scenarios all extend one network. On it, avoidable critical time had been tuned down to about 0.04%.
Eleven workloads written afterwards gave 0.1% to 7%, about the same as before the tuning. Every link of that network
also had a 100 ms queue, a constant symmetric rate and normal jitter.

## Link model

| Need | Chosen | Rejected, and why |
|---|---|---|
| Heavy-tailed jitter | One shifted lognormal for each tunnel, whose shape is the links' variance-weighted mean. The true `jitter_ms` has a closed form, and shape 0 is the old normal distribution. | A heavy-tailed draw for each link: the sum's mean absolute difference has no closed form, so packets and ground truth would disagree. |
| Correlated delay | A delay that a link holds for an exponential time, published as link state. Every user of the model gets it with no new interface, and the history records it exactly. | A function of time inside `Transmit`: the ground truth could not bisect it. A new value every 100 ms: ten history records a second for each radio link. |
| Ramps | 32 steps of one event, recorded as `ramp_step`. | Expanding into 32 events: the report would list them all, and charge recovery to the last step. |
| Foreign load | A share of the link's capacity. | A rate: it would need the separate scaling rules of branches and hubs. |
| Peering | A link, only where the file declares one, with IDs after the core's. | A link for every pair of carriers: a sixth link in most tunnels of old files. |

Foreign load does not back off, and a policer has no burst allowance. Both are harsher than reality.

## Suite

All figures are simulated, with the modelled data plane, on virtual EPYC cores of a busy machine.

- **Is there anything to measure?** With their events removed, 17 of 18 generated networks (50 gateways) had under 0.005%
  of avoidable critical time. The other had 0.28% from loss; it was a `herd` network, whose two backup trunks are small
  by design. With the events, the lowest family had 0.09% (`noisy-day`) and the highest about 10% (`light-line-loss`).
- **Does it separate strategies?** At 100 gateways and 3 seeds, `herd` gave 1.8%, 0.91% and 0.25% for `conventional`,
  `tuned` and the default, and `cellular-failover` 1.7%, 0.77% and 0.48%.
- **Size.** The score was 0.91% at 40 gateways (3 seeds) and 0.90% at 200 (1 seed), so the short form is a fair guard.
  Single families differed by up to about five times, with these few seeds.
- **Skew.** A fixed Zipf exponent gave one branch of 3,000 as many as 1,465 peers. The generator now draws the ratio
  between the first and the last site, which gave at most 232.
- **Cost.** In a profile at 60 gateways, the gateways took 56%, the data plane model 16%, and the cost ratio's fixed
  100,000 samples 18%. The last now follows the run's size. Runs cannot be much shorter than 60 s: the 10 s window
  must fill, and the 30 s dwell must pass.
- **Statistics.** A family's figure is the mean over seeds and not the median, because the rare bad network is what a
  user remembers. Seeds differ by ten times and more, so comparisons are paired, and the link model's random draws
  do not depend on load.

The first runs already violated `dwell` in `bufferbloat`: flows left a full line that delivered 98% as if it had failed.

## Five more families, and the baselines of `7614c792`

`triple-failure`, `starved-class`, `hidden-policer`, `futile-degradation` and `short-flows` are the faults that standbys, grants and repair must handle. Their first baseline runs are of `ea1317e`'s routing.
The table has the ratios of avoidable time to the previous baselines, which these runs replaced: simulated, 40 gateways, three tuning seeds, no violation. With three seeds, one family's ratio is noisy.

| Family | With hub load: critical % (ratio) | All % (ratio) | Without: critical % (ratio) | All % (ratio) |
|---|--:|--:|--:|--:|
| `hard-failure` | 0.225 (1.3) | 0.666 (0.804) | 0.157 (1.12) | 0.607 (0.755) |
| `one-way-failure` | 0.11 (1.3) | 0.638 (0.588) | 0.0761 (1.02) | 0.579 (0.587) |
| `second-fault` | 0.554 (1.07) | 2.39 (0.914) | 0.52 (1.03) | 2.22 (0.872) |
| `light-line-loss` | 0.261 (1.17) | 0.356 (0.986) | 0.304 (1.24) | 0.507 (1.47) |
| `heavy-line-loss` | 0.0733 (1.02) | 0.242 (0.97) | 0.0729 (0.977) | 0.222 (1.03) |
| `bursty-line-loss` | 1 (1.32) | 1.51 (1.1) | 0.94 (0.986) | 1.32 (0.996) |
| `light-trunk-loss` | 0.595 (1.05) | 0.432 (1.05) | 0.616 (1.12) | 0.409 (0.985) |
| `heavy-trunk-loss` | 0.021 (0.715) | 1.77 (0.981) | 0.0167 (0.814) | 0.575 (0.891) |
| `bursty-trunk-loss` | 2.1 (0.901) | 1.58 (1.02) | 2.01 (0.971) | 1.39 (1) |
| `flapping` | 0.0485 (0.958) | 0.401 (0.827) | 0.0483 (1) | 0.377 (0.78) |
| `slow-drift` | 0.573 (1.35) | 1.14 (1.17) | 0.396 (1.08) | 0.749 (0.892) |
| `handovers` | 0.373 (0.952) | 0.594 (0.945) | 0.378 (1.08) | 0.591 (0.951) |
| `bufferbloat` | 0.282 (0.936) | 0.636 (0.492) | 0.246 (0.954) | 0.615 (0.562) |
| `herd` | 0.0883 (1.09) | 1.52 (1.22) | 0.0996 (1.49) | 0.396 (0.187) |
| `excess-demand` | 0.16 (0.456) | 4.63 (0.833) | 0.201 (0.7) | 3.92 (0.842) |
| `cellular-failover` | 0.185 (1.15) | 0.843 (1.11) | 0.206 (1.15) | 0.805 (0.987) |
| `dark-datacenter` | 1 (0.984) | 0.574 (0.953) | 0.846 (0.865) | 0.407 (0.898) |
| `noisy-day` | 0.0375 (0.941) | 0.0534 (1.03) | 0.0355 (1.04) | 0.046 (1.02) |
| `triple-failure` | 0.493 (1.05) | 1.33 (1.11) | 0.536 (1.3) | 1.35 (1.2) |
| `starved-class` | 0.0322 (0.989) | 0.754 (0.577) | 0.0272 (0.973) | 0.553 (0.582) |
| `hidden-policer` | 0.0423 (1.6) | 1.25 (0.774) | 0.0377 (1.2) | 1.16 (0.881) |
| `futile-degradation` | 0.124 (1.09) | 2.64 (1.04) | 0.103 (1.02) | 2.29 (0.898) |
| `short-flows` | 0.383 (0.961) | 1.1 (0.919) | 0.339 (1.05) | 0.92 (0.874) |
| **Score** | 0.197 (1.03) | 0.84 (0.909) | 0.183 (1.04) | 0.685 (0.828) |
