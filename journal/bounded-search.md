# Bounding the search

All figures are simulated, one run each, on a shared machine with 32 virtual cores. Control traffic is that of a branch in kbit/s, as mean / p99.

## The problem

In `futile-search`, every line of one data center and one region is slow and lossy. At `ea1317e` a branch's control traffic rose from 157 to 1,011 / 7,250 with 3,000
gateways, and the busiest hub read 90,000 relayed packets a second. Real machines that passed packets late had shown the same storm, and so had 10,000 gateways whose carriers' peerings failed.

Counting every probe by its call stack (`--scale 0.03`) showed that leg queries and reports were only 5% of the added datagrams. Half were relayed, nearly all for the tests of idle paths.

| Cause | Why it did not end |
|---|---|
| Tests of idle relayed paths | Each lost packet made a path suspect. No alternative met the SLA, so that counted as "no path", which restarted an urgent search and tested every relayed path that was still fresh. Each test kept its path fresh |
| Six requests for each such test | A test waited at most 300 ms for its first reply, and then sent the rest at once. These round trips took longer |
| Faster samples of lossy paths | 4% of loss stays near limits of 3% to 5% for ever. Each of 40 paths behind one blamed uplink was sampled on its own |
| Notices of risen estimates and lost data | A branch's estimates rise and fall by chance |
| Relays' tests of their legs | Every query tested each leg older than 0.5 s |

The gateway's own budget did not bind: it grew with the paths that the search added, and the first request of a test was free, at both receivers too.

## What each step gained

[Load on a hub](../docs/design/load.md#bad-news-does-not-raise-the-load) describes the result. Seed 2. Steps are cumulative, and a row with several changes was measured only as a whole.

| Step | 101 gateways | 310 gateways |
|---|--:|--:|
| `ea1317e` | 903 / 4,123 (20 s) | 875 / 4,453 |
| Attempts of 4 s with pauses from 2 s; only the best relayed path is tested; first legs rule out relays; idle tests are paced; precise loss is not sampled | 536 / 1,450 (20 s) | |
| Attempts of 3 s with pauses from 8 s; marginal paths and early failovers back off too; no test for a miss on an idle, lossy path | 419 / 998 | |
| Blamed loss counts as precise sooner | | 382 / 1,166 |
| Notices are limited; tests of lossy paths in use are paced; no burst for known loss; no test over a blamed uplink | | 308 / 806 |
| Longer attempts for light loss, no deferral near a deadline, and the [one failure deadline](one-failure-deadline.md) | | 322 / 862 |
| A failover that has a path searches only for a better one | | 316 / 908 |
| A local fault is shared by all regions; only slow relays get unreported legs | | 314 / 851 |
| A success extends an attempt and no longer restarts it; one more miss on a lossy path; half the budget for samples (undone below) | | 306 / 812 |
| A fault of an uplink asks only the local home relays; no burst beside a breach by latency | | 305 / 782 |

## Results

With 3,000 gateways and seed 101. The target for `futile-search` is 300 / 800.

| `futile-search` | `ea1317e` | After the first five steps | After all, and with [grants](grants.md) |
|---|--:|--:|--:|
| Control traffic | 1,011 / 7,250 | 322 / 1,001 | **311 / 903** |
| The busiest hub, Mbit/s | 299 | 92 | 102 |
| Relayed packets a second at `dc-midwest` | 90,610 | 10,689 | 16,360 |
| An idle metered uplink, scaled to GB a month: mean / highest | 52 / 1,412 | 10 / 156 | 10 / 229 |
| Avoidable time, all / critical | 0.778% / 0.063% | 0.713% / 0.056% | 0.370% / 0.062% |
| Its parts in flow-seconds: latency, loss, rate limits | 1,683, 566, 13,719 | 1,778, 1,054, 11,765 | 1,528, **873**, 5,041 |
| Violations | 4 (`symmetry`) | 0 | 0 |
| The simulation's core-minutes, on a busy machine | 80 | 36 | 32 |

Both targets are missed, by 4% and 13%. The lower avoidable time of the last column is that of rate limits, which came with the changes to rate control.
The last five steps gained less here than with 310 gateways, and the hub's load rose between the two runs. That was not traced.

`main-job` has no violation, and 0.467% / 0.057% of avoidable time where `ea1317e` has 0.710% / 0.062%. That gain is the failure deadline's and the grants'.
Its control traffic is 180 / 412, and was 183 / 414. Seeds 103 and 105 were not run for either scenario.

A healthy day (`veltora`, 101 gateways) costs 157 kbit/s, 0.5 GB a month on an idle metered uplink and 0.68% of a core, before and after.

The suite (40 gateways, 3 tuning seeds, with the smaller budget for samples) had no violation, 1.03 times the critical and 1.00 times all avoidable time of `ea1317e`, and 13% less control traffic.
That includes the one failure deadline. Its worst families were `herd` (1.74, from one seed whose flows were on other trunks before the fault) and `light-line-loss` (1.29).

## Late hosts

`late-hosts` has delay spikes, reordering and pauses, and no failure. With `--scale 0.03 --hub-load 3000` it reproduces what the real machines showed, violations included.

| | `ea1317e` | Now |
|---|--:|--:|
| Control traffic | 817 / 1,621 | 481 / 878 |
| Relayed packets a second at `dc-midwest` | 7,507 | 981 |
| Its final backlog | 771 ms | 0.4 ms |
| Violations | 1 `dwell`, 8 `symmetry` | 0 |
| Avoidable time, all / critical | 11.6% / 0.57% | **13.7%** / 0.39% |

The traffic is still three times that of a healthy day.

The avoidable time of this scenario is nearly all rate limits, which take a spike for a queue. That is not the search's doing.
The violations of the real runs were not traced one by one: their histories were not at hand.

## Failed peerings

`peering-failure` with `--scale 0.03 --warmup 12s`, and hubs with four cores:

| `--hub-load` | Build | Control traffic | Avoidable time, all / critical | Violations |
|--:|---|--:|--:|--:|
| 10,000 | `ea1317e` | 531 / 968 | 8.0% / 2.3% | 0 |
| 10,000 | The one failure deadline alone | 543 / 1,044 | 8.9% / 3.7% | 0 |
| 10,000 | Now | 410 / 717 | 8.5% / 3.7% | 0 |
| 20,000 | `ea1317e` | 574 / 1,014 | 14.8% / 5.3% | 2,193 |
| 20,000 | After the first four steps | 401 / 705 | 12.3% / 4.2% | **546** |

The rise of the critical time came with the failure deadline, and has been [undone there](one-failure-deadline.md) since.
The collapse needs more load here than it did in the workload that showed it. At 20,000 the hubs' backlogs now drain (874 ms became 11 at the end), but promises still break while they last.
Those violations were not traced, and no run had 10,000 gateways. Over half of the avoidable time is loss.

A hub with over 100 peers also tested a whole uplink on a healthy day, after two misses of one path. In `TestBusyHubWithOneCoreDrainsItsBacklog`, that happened one to four times in a run, with a backlog of
up to 32 ms each. A path's misses now count once, and that run has none.

## What failed

| Tried | Result |
|---|---|
| Stop watching a lossy path once its lower bound exceeds the limit | Its samples then expire together, the path looks clean, and flows return to it every minute. `TestFlowDoesNotReturnToALossyLineThroughARelay` found that |
| Defer an early failover by the outage's age alone | A slow path shows its failure late, and its verdict needs an answer on another path to get its budget. `TestSlowPathToBusyGatewayIsLeftInTime` failed. The deferral now ends before the deadline |
| End the backoff at every move or placement on a metered or relayed path | 24 of these a second in 310 gateways, most by flows with loose SLAs or on too few samples. Each gave the futile flows a new attempt |
| End it at every failover | Flows also leave a site that has only stalled, so the stalls never backed off |
| Count a trial as over when its monitor is overdue | A new monitor guesses 300 ms, so on slow paths every relay was tested after all. A trial now lasts for its predicted round trip |
| An attempt of 3 s for any fault | `light-line-loss` had 1.3 times the critical avoidable time (8 seeds, not significant). Light loss now gets up to 10 s |
| Half the budget for samples | 6% less traffic in `peering-failure`, but 9% more avoidable loss, and `light-line-loss` had 1.29 times the avoidable time. Undone |
| Share one backoff among all regions once three have failed | Not built. Far sites miss strict SLAs on a healthy day, and would have paused the search for a new fault |

A wrong guess was that relays were the cost to the end. After the first step, most of the excess was samples and tests on the direct paths.

## What stands in the way

Of the packets that are still added in `futile-search` (310 gateways), about a third leave in the first 4 s. A step in delay looks like the failure of every path until the first late answer,
so each site in use gets one full search. In the steady state, the tests of lossy paths with flows are about a third, and the congestion reports of rate control a quarter.

A site that no path reaches is still searched twice a second, because a relay that returns must be found within 3 s. [Bug 469](bug-469-relay-from-cellular.md) is unchanged.
A home relay could ask the other relays once on behalf of all sites, and name the one that has a leg. That needs a new message, and was not built.

## The first flow across a dead trunk

A flow to a site without measurements waited 2.5 s for a preferred tunnel that might only be slow ([bug 321](bug-321-slow-default-path.md)), although the gateway's other tunnels across that trunk had long been down.
It now waits for one test, like a flow over a silent uplink: 2.55 s became under 1 s in `TestFirstFlowDoesNotWaitForATrunkThatHasLongBeenDown`.
The rest cannot go, because the trunk may just have been repaired ([bug 504](bug-504-wait-for-dead-uplink.md)). The evidence rests on the inventory's regions and carriers. One tunnel is enough evidence if no other across that trunk delivers. If either misleads, a preferred tunnel with a round trip over 0.8 s is passed over.

## A side effect

One lost probe on an idle path started a test at both ends. With one, an idle path with 5% of loss reads 4.2% on average, where it read 3.8% ([bug 97](bug-97-displayed-loss.md)).

## Review

An independent, model-made review read the first three commits and `steering/measure.go`, but not the search's rounds or the ranking of relayed paths, and ran nothing. It found no breach of P3 to P5, and these risks. None has been reproduced or fixed.

| Risk | Proposed fix |
|---|---|
| A miss on a lossy path defers the search until its test is overdue, and a test that waits for its budget never is | Apply the deadline's reserve to that case in `isEarlyFailover` too. It will cost some traffic on slow, lossy paths |
| `awaitsFirstReply` paces the test of a lossy path in use even near its deadline, as after a change of the failed direction | Exempt a path whose deadline is within two timeouts |
| `hasBetterRelay` accepts a round trip from before the outage, so relays with the same fault are tested one after another, unless the search tests them | Skip the rule once the failover is late |

No existing test was changed or replaced.

## Heavy loss outlasted its attempt

A payment flow on a line with 10% of loss should take cellular. Its attempt ended before the lower bound of the loss had risen enough for that.

| Design | Runs of 40 in which the flow stayed for over 90 s |
|---|--:|
| Before | 16 |
| An attempt continues while its estimate makes progress (not committed) | 10 |
| The lossy path is sampled in bursts (`9d5efc21`) | 2; in 34 it moves within 6 s |

## Bursts

Counting the bytes of branches by call stack again (162 gateways) showed a peak of 675 kbit/s from 2 to 6 s after the fault, and 280 afterwards. Bursts of probes on paths in use were 300 of that peak.
A burst continues until its result arrives, which takes 400 ms or more on these paths. Simulated, 101 gateways, seed 2, the first 10 s:

| Change, alone | Mean / p99 |
|---|--:|
| Before | 489 / 1,345 |
| No burst once the lower bound exceeds the loss limit | 489 / 1,345 |
| **No burst for a marginal path on a blamed uplink** | 445 / 1,307 |
| **At most 24 probes of bursts in a round trip** | 422 / 915 |

Both are in `8c3cad31`. On 20 runs of five families with loss they changed the avoidable time by factors of 0.98 for critical flows and 1.02 for all, which is noise.
At 3,000 gateways, seed 102, the traffic fell from 310 / 926 to **284 / 835**, so the mean meets its target and the p99 misses by 4%.
The 1% are presumably in the degraded region, where all 40 peers are slow and lossy. Before the change, the steady excess had no large part: tests with their replies, bursts and faster probes were a quarter each, and repair grants a tenth.

In `cellular-rush` at scale 0.02 the search still collapses a trunk, as in release 0.3 (8.5% and 8.6% of avoidable time on seed 2). The trunk has 4.4 Mbit/s and loses 60%, so every path across it is always under test.
Those tests are about 4 Mbit/s in each direction, and critical flows about 2.7, so no rate limit can end the loss. The tests would have to fall to a third while flows have no working path, and each of them serves a deadline of 3 s.

At 3,000 gateways that trunk does not collapse, but **critical flows fare worse than in release 0.3**. Seed 102, one run each:

| | Avoidable %: all, critical | Critical flow-seconds: latency, loss | Rate limits, flow-seconds | Overload, s | Metered copies, GB |
|---|--:|--:|--:|--:|--:|
| Release 0.3 | 4.33, 1.44 | 15,700, 3,000 | 168,000 | 24 | 0.10 |
| `44246351` | 3.38, **2.95** | 20,100, 19,000 | 66,000 | 38 | 0.52 |
| `1a66f073` | 3.41, **3.35** | 19,700, 24,800 | 52,000 | 41 | |
| `1a66f073` without standbys | 2.95, 1.88 | 23,600, 1,800 | 96,000 | | |
| `1a66f073` without repair | 2.86, 2.02 | 23,900, 2,400 | 91,000 | 29 | 0.16 |
| `1a66f073` without grants | 2.70, 1.86 | 21,000, 2,800 | 86,000 | 30 | 0.44 |

Seeds 1, 3 and 5 have 3.13%, 2.19% and 1.73% of critical time, and seed 1 of release 0.3 has 1.55%. So the runs have two modes, and switching off any one of three features gave the better one.

**The worse mode has loss and few rate limits (bug 1041).** The package's model reproduces such a state: load that no limit controls fills the link during an experiment, so the cuts have no effect, and the full buffer and its loss become the baseline.
That tolerance lasts for a minute. With 8 Mbit/s of calls and 3 of other traffic on a link of 10, an added 2 Mbit/s for 10 s leaves the buffer full for all of the 30 s that were measured; an added 1 Mbit/s leaves it empty.
Copies and repair are such load, about a tenth of the trunk's capacity, which would explain why this release reaches that state and 0.3 did not. That the runs at full size are in this state is inferred from their figures, and was not traced.
A fix would test a rejected full buffer again within seconds. It would also throttle flows repeatedly on a path with a step in delay and random loss, which looks the same, so it needs the suite and `futile-search` to judge it.

The better mode still has a third to a half more time with latency than release 0.3, and about half the time under rate limits. The likely cause is that [small classes are spared](sparing-small-classes.md), which leaves a longer queue. That was not tested.
