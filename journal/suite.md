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

## Five more families, and the baselines of `5660effc`

`triple-failure`, `starved-class`, `hidden-policer`, `futile-degradation` and `short-flows` are the faults that standbys, grants and repair must handle. Their first baseline runs are of `ea1317e`'s routing.
The table has the ratios of avoidable time to the previous baselines, which these runs replaced: simulated, 40 gateways, three tuning seeds, no violation. With three seeds, one family's ratio is noisy.

| Family | With hub load: critical % (ratio) | All % (ratio) | Without: critical % (ratio) | All % (ratio) |
|---|--:|--:|--:|--:|
| `hard-failure` | 0.171 (0.991) | 0.64 (0.773) | 0.162 (1.15) | 0.606 (0.754) |
| `one-way-failure` | 0.114 (1.35) | 0.631 (0.582) | 0.0732 (0.981) | 0.578 (0.586) |
| `second-fault` | 0.549 (1.06) | 2.3 (0.876) | 0.522 (1.03) | 2.24 (0.88) |
| `light-line-loss` | 0.386 (1.73) | 0.427 (1.18) | 0.24 (0.979) | 0.49 (1.42) |
| `heavy-line-loss` | 0.0852 (1.18) | 0.244 (0.979) | 0.0773 (1.04) | 0.214 (0.988) |
| `bursty-line-loss` | 0.802 (1.06) | 1.36 (0.985) | 0.867 (0.909) | 1.28 (0.964) |
| `light-trunk-loss` | 0.57 (1) | 0.418 (1.01) | 0.461 (0.836) | 0.381 (0.917) |
| `heavy-trunk-loss` | 0.0175 (0.597) | 1.74 (0.963) | 0.0157 (0.763) | 0.606 (0.938) |
| `bursty-trunk-loss` | 2.04 (0.878) | 1.58 (1.02) | 1.78 (0.861) | 1.36 (0.983) |
| `flapping` | 0.0516 (1.02) | 0.398 (0.822) | 0.048 (0.997) | 0.39 (0.806) |
| `slow-drift` | 0.216 (0.509) | 0.729 (0.748) | 0.345 (0.943) | 0.831 (0.989) |
| `handovers` | 0.358 (0.915) | 0.614 (0.977) | 0.364 (1.04) | 0.606 (0.974) |
| `bufferbloat` | 0.249 (0.826) | 0.74 (0.572) | 0.213 (0.825) | 0.624 (0.57) |
| `herd` | 0.0797 (0.982) | 1.2 (0.96) | 0.0937 (1.4) | 1.25 (0.59) |
| `excess-demand` | 0.204 (0.582) | 4.71 (0.848) | 0.21 (0.735) | 3.43 (0.738) |
| `cellular-failover` | 0.179 (1.11) | 0.823 (1.08) | 0.204 (1.14) | 0.797 (0.977) |
| `dark-datacenter` | 1.02 (1.01) | 0.583 (0.968) | 0.97 (0.993) | 0.445 (0.982) |
| `noisy-day` | 0.0382 (0.958) | 0.0506 (0.98) | 0.0335 (0.984) | 0.0454 (1.01) |
| `triple-failure` | 0.582 (1.24) | 1.31 (1.09) | 0.483 (1.17) | 1.4 (1.24) |
| `starved-class` | 0.032 (0.981) | 1.02 (0.783) | 0.0275 (0.983) | 0.474 (0.499) |
| `hidden-policer` | 0.0243 (0.917) | 1.23 (0.762) | 0.0482 (1.54) | 1.23 (0.937) |
| `futile-degradation` | 0.132 (1.16) | 2.6 (1.02) | 0.1 (0.994) | 2.96 (1.16) |
| `short-flows` | 0.388 (0.973) | 1.09 (0.907) | 0.339 (1.05) | 0.91 (0.864) |
| **Score** | 0.186 (0.969) | 0.827 (0.895) | 0.176 (1) | 0.725 (0.876) |
