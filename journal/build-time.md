# Build time

## Problem

From a fresh clone on two cores, `make demo` spent 104 s compiling and 36 s running. `go build -debug-actiongraph` showed
that the dependencies were not the cause, as first guessed: Pathmesh's own packages took 125 of 230 CPU-seconds, up to 5 s
each. `go tool nm` showed why. `internal/lab/history` has 148 functions of its own and compiled over 1,200 of `bart`. The
compiler instantiates every method of a generic type in each package that can reach the type, even through an unexported
field, and `config.Config` and `policy.Set` each held a `*bart.Table`.

## Options

One cold build of both programs each, on a shared and loaded host with 32 virtual AMD EPYC cores:

| The two fields are | Build (CPU-seconds) | `BenchmarkClassify200Policies/all_fields`, minimum and median of 240 alternating runs |
|---|---|---|
| `*bart.Table` | 230 | 111 and 211 ns |
| Interfaces (chosen) | 128 | 107 and 206 ns |

The cost of the indirect call is below the noise of that host.
