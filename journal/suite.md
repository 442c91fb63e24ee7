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

## Five more families, and the baselines of `27d2e87a`

`triple-failure`, `starved-class`, `hidden-policer`, `futile-degradation` and `short-flows` are the faults that standbys, grants and repair must handle. Their first baseline runs are of `ea1317e`'s routing.
The table has the ratios of avoidable time to the previous baselines, which these runs replaced: simulated, 40 gateways, three tuning seeds, no violation. With three seeds, one family's ratio is noisy.

| Family | With hub load: critical % (ratio) | All % (ratio) | Without: critical % (ratio) | All % (ratio) |
|---|--:|--:|--:|--:|
| `hard-failure` | 0.196 (1.13) | 0.584 (0.704) | 0.151 (1.07) | 0.537 (0.668) |
| `one-way-failure` | 0.076 (0.897) | 0.503 (0.464) | 0.0733 (0.982) | 0.449 (0.455) |
| `second-fault` | 0.558 (1.08) | 2.19 (0.837) | 0.516 (1.02) | 2.06 (0.807) |
| `light-line-loss` | 0.261 (1.17) | 0.356 (0.986) | 0.304 (1.24) | 0.507 (1.47) |
| `heavy-line-loss` | 0.0731 (1.01) | 0.242 (0.97) | 0.0729 (0.976) | 0.222 (1.03) |
| `bursty-line-loss` | 0.915 (1.21) | 1.51 (1.1) | 0.971 (1.02) | 1.28 (0.962) |
| `light-trunk-loss` | 0.595 (1.05) | 0.432 (1.05) | 0.616 (1.12) | 0.409 (0.985) |
| `heavy-trunk-loss` | 0.0249 (0.848) | 2.04 (1.13) | 0.0167 (0.814) | 0.575 (0.891) |
| `bursty-trunk-loss` | 1.96 (0.839) | 1.4 (0.903) | 1.74 (0.841) | 1.37 (0.991) |
| `flapping` | 0.0481 (0.949) | 0.273 (0.563) | 0.046 (0.955) | 0.264 (0.546) |
| `slow-drift` | 0.573 (1.35) | 1.14 (1.17) | 0.41 (1.12) | 0.748 (0.89) |
| `handovers` | 0.356 (0.909) | 0.595 (0.947) | 0.357 (1.02) | 0.606 (0.974) |
| `bufferbloat` | 0.271 (0.901) | 0.648 (0.501) | 0.273 (1.06) | 0.615 (0.562) |
| `herd` | 0.0725 (0.893) | 1.36 (1.09) | 0.123 (1.83) | 0.545 (0.258) |
| `excess-demand` | 0.169 (0.484) | 4.61 (0.831) | 0.217 (0.756) | 3.77 (0.81) |
| `cellular-failover` | 0.182 (1.13) | 0.79 (1.04) | 0.205 (1.15) | 0.757 (0.927) |
| `dark-datacenter` | 1.02 (1.01) | 0.583 (0.967) | 0.97 (0.993) | 0.449 (0.992) |
| `noisy-day` | 0.0374 (0.939) | 0.0528 (1.02) | 0.0354 (1.04) | 0.0472 (1.05) |
| `triple-failure` | 0.458 (0.974) | 1.28 (1.06) | 0.429 (1.04) | 1.23 (1.1) |
| `starved-class` | 0.032 (0.982) | 0.866 (0.662) | 0.0274 (0.983) | 0.643 (0.676) |
| `hidden-policer` | 0.0252 (0.949) | 1.11 (0.685) | 0.0378 (1.21) | 1.07 (0.814) |
| `futile-degradation` | 0.104 (0.911) | 2.74 (1.08) | 0.106 (1.05) | 2.84 (1.11) |
| `short-flows` | 0.378 (0.949) | 0.986 (0.823) | 0.325 (1.01) | 0.814 (0.774) |
| **Score** | 0.185 (0.965) | 0.802 (0.867) | 0.183 (1.04) | 0.673 (0.813) |
