# The reference

Commit `46fa427` is the reference for changes to routing. It has release 0.1's routing core, with the fixes to
the promises and the data path, and the lab with its modelled data plane. The suite's generator is frozen there.

All results are simulated on the reporting seeds, and saved in `reference/`:

```sh
gunzip --stdout journal/reference/suite-default.json.gz > reference.json
pathmesh-lab suite --seed-set reporting --compare reference.json
```

| File | Runs | Score, critical | Score, all flows | Runs with a violation |
|---|---|--:|--:|--:|
| `suite-default` | 18 families, 16 seeds, 200 gateways | 1.14% | 1.40% | 7 |
| `suite-tuned` | The same | 1.83% | 2.11% | 4 |
| `suite-conventional` | The same | 2.87% | 2.70% | 2 |
| `suite-none` | The default strategy with `--data-plane none`, 8 seeds | 1.10% | 1.35% | 4 |
| `builtin-default` | 39 built-in scenarios, 1 seed, up to 3,000 gateways | 0.145% | 0.216% | 4 |
| `builtin-tuned` | The same | 0.377% | 0.536% | 3 |
| `builtin-conventional` | The same | 0.719% | 0.762% | 2 |

On generated networks the default led `tuned` by 1.6 times and `conventional` by 2.5. On the built-in scenarios, for which it had
been tuned, it led by 2.6 and 5.0.

The default's violations in the suite are all of `dwell` in `bufferbloat`. Those at 3,000 gateways are of `dwell` and `symmetry`, in
`herd-small-flows`, `leader-failover`, `process-faults` and `replica-power-loss`. They stay in the results, so that a comparison has every run.

Since then the lab has gained the out-of-SLA cause `rate_limit`, which cannot occur without rate control, and the rules `failover` and
`service_affinity`, which change no figure. A comment in `latency-spikes.yaml` has changed.
