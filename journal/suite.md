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
