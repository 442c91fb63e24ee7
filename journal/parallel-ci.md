# CI in parallel

## The problem

CI took 43 minutes on 32 cores. Its real-time packages ran one after another on an idle machine, and five full-size simulations followed.

| Package, with the race detector | Wall time, s | CPU time, s |
|---|--:|--:|
| `forwarder/e2e` | 623 | 1,250 |
| `cmd/pathmesh-lab`, `cmd/pathmesh` | 298 | 641 |
| `audit`, `upgrade`, `apiserver`, `cli`, `daemon` | 503 | 685 |

So they take 24 minutes in a row, and need under two cores on average. The simulator's tests take 34 core-minutes, and the core's 6.

## The options

| Option | Result |
|---|---|
| Everything on all cores, the real-time packages at a higher priority | In two trials, at a load average of about 100, the test of a shrinking trunk failed once, and the cause was not reproduced. Rejected |
| The real-time packages in parallel, and the simulations afterwards | At least 10 minutes for each half, by the figures above. Not run |
| **Three sets of cores** | 15 min 9 s from an empty build cache, at `4342cfe5` |

The forwarder's tests have ten cores, the loopback tests eight, and all work in virtual time shares the other 14. Stages that create network namespaces wait for the forwarder's tests,
because those [time changes of interfaces](real-time-tests.md). No test was dropped or shortened. `main-job` and `futile-search` replaced the five other full-size scenarios, which `make scale-check` still runs.

The longest chain is the forwarder's tests (589 s) and then the commands' (271 s). The shared cores finish after 12 minutes.
