# 3,000 real processes after the search was bounded

## The question

At `ea1317e`, machines that lost CPU time set off a storm of probes in `main-job` with 3,000 real processes, and two of three runs had over 4,000 violations.
The [bounded search](bounded-search.md) ended that storm in the simulator. Does it on real machines, and where does the time of a failover go there?
One machine holds under 900 processes. The smallest cluster for 3,000 has 48 machines with 8 cores, as in the earlier runs.

## The runs

`pathmesh-lab run main-job --seed 101 --hosts FILE --allow-late-hosts`, real processes, on the same 48 virtual machines (AMD EPYC, 8 cores, traffic through user-space tunnels), in this order.
These are all the runs. **None was valid, and each broke promises, so none has performance figures.** The times only show where to look.

| | `4342cfe5` | `ea1317e` | `4342cfe5` again |
|---|--:|--:|--:|
| Packets over 20 ms late | 0.7% | 3.4% | 1.3% |
| **Violations** | **12,336** | **8,101** | **9,715** |
| Of those, `dwell` / `symmetry` / `failover` | 7,727 / 4,538 / 70 | 2,665 / 3,637 / 38 | 6,421 / 3,271 / 16 |
| `failed_link` / `measurement_age` / `availability` | 0 / 0 / 1 | 229 / 412 / 448 | 0 / 2 / 2 |
| Avoidable time, all / critical | 2.0% / 0.83% | 4.3% / 1.9% | 1.8% / 0.73% |
| First trunk: recovery of all flows, p50 / p99 in ms | 717 / 1,325 | 1,506 / 2,830 | 630 / 1,185 |
| Busiest trunk | 1,549 / 11,999 | 6,343 / 11,999 | 1,413 / 11,999 |
| A hub's mean control traffic in Mbit/s | 20 | 32 | 20 |
| Relayed packets a second at `dc-northeast` | 1,653 | 5,905 | 1,963 |
| `dc-midwest`: CPU in % of a core; final backlog in ms | 175; **781** | 154; **798** | 174; **766** |

## The answer

The storm is smaller: the other hubs relay a third as much, and stay current. The promises still break, and `dwell` more often than before.

In all three runs `dc-midwest` was still about 0.8 s behind at the end, 12 s after its trunk failed. In the first run, the earliest violation of each promise comes after that failure, and concerns a path to that hub.
Its bindings were up to 2.5 s late, and flows that had just failed over left their new direct path 3 s later, for a relay.
It read 5,000 requests and 3,000 flow messages a second over the whole run, where the simulated hub of `ea1317e` reads 1,000 and 1,800.
In three samples of the last run, its machine lost 15% to 27% of its CPU time to its host and was 25% to 32% idle.

The guess is that a hub which discards late requests looks like a dead path to all its peers, whose verdicts and second failovers then keep it behind. That is not traced:
the histories were not kept, and no profile was taken. Moving at `down` concentrates the first failover's work in half the time, which may be why `dwell` suffers more.

The simulator charges that hub 66% of a core at `ea1317e`, where this one took 154%. Slowing it does not reproduce the backlog in a small mesh: with `--scale 0.03 --hub-load 3000`, seed 102,
the final backlog stays under 9 ms at `--cpu-speed` 0.4, 0.25, 0.18 and 0.13, and only the last has a violation, one of `failover`. The real hub fell behind on a machine with idle time,
so one thread may be the limit. A [profile by thread](hub-threads.md) later found the cause, and the guess was wrong.
