# The baseline

Commit `3c2c076` is the first on which the whole system ran in the simulator. Both strategies were written together,
because they share the prober, so this commit is the baseline for both: `conventional` as the industry's yardstick,
and the default before any tuning. The daemon landed a few commits later, so there are no real-process figures for this
commit; those of `conventional` on the final code are in `docs/performance.md`.

Simulated, 3,000 gateways, seed 1, one run each on 8 virtual AMD EPYC cores. No promise was violated in these runs.

| Scenario | Figure | `conventional` | Default, untuned |
|---|---|---|---|
| `veltora` | Moves | 7,427 | 146 |
| | `cost_ratio` | 1.033 | 1.045 |
| | Control traffic | 127 kbit/s | 167 kbit/s |
| `uplink-failure` | Avoidable share of critical time | 0.650% | 0.040% |
| | Critical p99 per event (ms) | 3797, 4040, 4112 | 260, 348, 684 |
| `trunk-failure` | Avoidable share | 0.632% | 0.035% |
| | Critical p99 (ms) | 3971, 4970 | 480, 295 |
| `brownout` | Avoidable share | 1.297% | 0.116% |
| | Critical p99 (ms) | 4339, 5387, 15000, 22000 | 782, 1057, 396, 577 |
| `herd` | Avoidable flow-seconds | 513,540 | 23,695 |
| | `overload_ms`, `load_swing_percent` | 52,510, 51.5 | 0, 2.8 |

`process-faults` violated P6 327 times on this commit (slow handshakes after a hub restart), so it has no figures.

## Is `conventional` fair?

It takes one lost probe in ten as 10% loss, which looked like a handicap. Ignoring one loss per window, as the default
does, was not better overall (608 gateways, avoidable share of critical time), so the plain mean stayed:

| Scenario | Plain mean | Ignoring one loss |
|---|---|---|
| `brownout` | 1.39% | 1.79% |
| `trunk-failure` | 0.64% | 0.58% |
| `herd-elastic` | 3.42% | 3.26% |
