# Trying to halve the suite's avoidable time

The goal was half of both scores. Review and second paths gave 0.80 of the critical one and 0.91 of that for all flows, so **it was missed**.
All figures are simulated, with 60 gateways, `--cpu-speed 100`, no added hub load and tuning seeds.

## Where the time went

Each avoidable interval of 69 runs was classified by its flow's last change. Every family has equal weight.

| The flow was | Critical | All |
|---|--:|--:|
| Free to move: not yet detected, paced, or throttled | 47% | 58% |
| Within a dwell time from an earlier change | 29% | 21% |
| Placed on a bad path | 14% | 12% |
| Moved to a bad path | 11% | 9% |

The first second of a breach is 62% of the critical time and 53% of all. So removing every longer breach would not halve a score.
Rate limits were 18% of the time of all flows.

## What each change gained

Build A has every variant behind a switch, and build B removes them. The figures are the scores *without* one change over those with all
of them, on about 115 paired runs. One flow that is bound for 30 s can double a run, so **differences under about 0.03 are noise**.
Changes with such figures were kept for the cases in the flow listings that they remove, and are not shown to raise the score.

| Kept (switch) | Critical | All |
|---|--:|--:|
| Keep sampling a lossy path after any flow has left it (W); 6% more control traffic | 1.05 | 1.01 |
| Twice the evidence from a target that may share the fault (L) | 1.06 | 0.98 |
| A longer wait for that evidence (T) | 1.03 | 1.00 |
| A disjoint second path out of its SLA before a good one on the same uplink (Q) | 1.03 | 0.98 |
| One missed probe on a good tunnel sends no flow elsewhere (I) | 1.03 | 1.00 |
| Probe bursts for flows that are not critical: on targets (N); on their own path (D) | 1.03; 1.02 | 0.99; 1.00 |
| No dropping of a metered first path within the dwell time (K); 4% more metered bytes | 1.02 | 0.98 |
| No drift to a path with recent losses (G) | 1.02 | 1.00 |
| No comparison for cellular in place of a blamed line (V) | 1.02 | 1.01 |
| Relays in a third region when disjoint tunnels lose packets (C) | 1.02 | 0.99 |
| Evidence before a disjoint second path is replaced (B), or one is added in a core fault (E) | 1.02; 1.02 | 1.00; 0.99 |
| Copies resume while the delay grows towards its limit (P) | 1.02 | 0.99 |
| A relay behind the same trunk does not inherit its loss (A) | 1.00 | 1.01 |

| Rejected (switch) | Critical | All |
|---|--:|--:|
| New flows avoid a path with any recent loss (S) | 0.99 | 0.99 |
| New flows wait for cellular when the line is blamed (J), or retest relays (F) | 0.98; 1.01 | 1.00; 1.01 |
| Branches pass on their relay's trunk report (R) | 1.00 | 0.98 |
| Half the exit period while no target queues (Z); pacing by the rate of equal and higher priorities (Y) | 1.00; 1.00 | 0.99; 0.99 |
| Own samples overrule a blamed uplink (O); its other paths are never targets (X) | 1.00; 1.01 | 0.99; 0.99 |
| A covered flow makes no move for cost (M); loss of half the limit lowers the tier (H) | 1.00; 1.03 | 1.00; 0.97 |
| One round trip suffices on cellular (U); it raised the metered bytes | 1.02 | 1.00 |

These were measured the other way round, as the scores *with* the change:

| Change (switch) | Critical | All | Kept |
|---|--:|--:|---|
| Delete the pause of copies on a path with a queue (c) | 0.90 | 0.99 | Yes |
| Keep a disjoint tunnel ready, so that a call starts on its pair (k); 4% more control traffic | 0.93 | 0.95 | Except to relays |
| No throttling for the loss of a line under a fifth of its capacity (288 runs); `light-line-loss` 0.50% to 0.32% | 0.99 | 0.97 | Yes |
| A breach at a lower bound of 0.3 of the limit (s3) | 1.04 | 0.98 | No |
| Twice the evidence from every target (l2) | 1.04 | 1.01 | No |
| The mean loss of the most significant group, not the highest (m) | 1.03 | 0.99 | No |

Not measured alone: a spike that has ended is no breach; a search starts while marginal loss is being confirmed; a paused metered path
is kept for the dwell time. Replacing an active second path only in doubt gave 0.224% to 0.201% on another 108 runs.

## Together

Build C before its rebase, against build D, on 16 seeds. A few unrelated commits lie between them.
The scores are 0.80 and 0.91, with the same metered bytes, 14% more control traffic and no violation in 288 runs.

| Family | Critical % | All % |
|---|---|---|
| `heavy-trunk-loss` | 0.185 to 0.068 | 0.64 to 0.41 |
| `handovers` | 0.65 to 0.37 | 1.78 to 1.63 |
| `second-fault` | 1.45 to 0.84 | 3.31 to 3.05 |
| `light-line-loss` | 0.20 to 0.16 | 0.61 to 0.32 |
| `herd` | **0.034 to 0.051** | 0.96 to 0.77 |
| `excess-demand` | 0.50 to 0.54 | **6.5 to 7.4** |
| `bufferbloat` | 0.38 to 0.29 | **1.95 to 2.17** |
| `noisy-day` | 0.019 to 0.014 | **0.138 to 0.188**, from the rate limits of one seed |

Congested trunks had passed for a core fault. Build E corrects that: 0.50% to 0.28% of critical time on six seeds of `excess-demand`, and 0.19% to 0.15% on
the four worst of `herd`, which had 0.10% at first. Those seeds were chosen for their results, and the whole suite was not repeated.
Restoring the pause, or sending no bursts into congestion, did not help.

## What remains

- A site with one wired line and cellular has no copies until a fault shows: 0.2 to 0.7 s for a failure, and 0.5 to 2 s for loss. That is over a quarter of the critical score.
- Bursty loss counts from its onset, though the first burst may come 20 s later, and nothing may remember one for over 10 s.
- Without any pacing, and with s3, `one-way-failure` lost a third less for all flows, but a seed of `herd` half as much again.
- The herding test without redundancy has a critical p99 of 1.1 to 1.6 s before and after, around its limit of 1.5 s. Its slowest calls need 1 s to show 5% loss.
  Bursts of 16 probes in place of 8 made its mean recovery a fifth slower on six seeds.
  A third less evidence from targets that are unlikely to have the fault made it faster on all six, with a p99 of 1.1 to 1.5 s, and was kept.

## A second attempt

It **did not move the scores**: 0.146% to 0.148% and 0.718% to 0.711% from build F to build G, on 54 runs of reporting seeds at 40 gateways and the real CPU speed.
Metered data rose from 31 to 36 MB a run, nearly all in two seeds of `bufferbloat`. Other changes lie between those commits.
Other figures are from 40 gateways, free CPU and 5 tuning seeds of the families that a change concerns, unless stated. One flow can double a family's mean.
Build H has most variants as patches.

| Regression since `a5dadaf`, at `--scale 0.02` | Cause |
|---|---|
| `veltora`: 142 to 161 kbit/s of control traffic | Keeping a disjoint tunnel ready; 141 without. Kept, for its 7% of the critical score |
| `cellular-rush`: 1.86% on seed 1 | Searches from cellular (1.56% without), and the cap on an experiment's cuts (1.54% without). Build I ends the futile searches: 1.66%. Lifting the cap for thin flows gained nothing on two other seeds |

At `--scale 0.03`, seed 2 of `cellular-rush` collapses in both releases (7.9% and 7.6%): loss provokes about 2 Mbit/s of probes on a trunk of 6.6 Mbit/s.
Never undoing cuts above 25% loss did not end that. Seed 4 has 5.8% in `a5dadaf` and 1.7% now.

| Kept | Gain alone |
|---|---|
| A critical flow tests, compares and offers its target at once | Mean p99 of the herding test without redundancy, on six seeds: 1,346 to 1,199 ms; the offer alone gave 1,288. Ten seeds of the final code have 1,040 to 1,293 ms |
| Draws avoid a throttled path and its uplinks (reverted, because `bufferbloat` used up to 63% more metered data) | `veltora` at `--scale 0.05` without its busiest trunk: 2.63% to 1.98% for all flows on five reporting seeds, one of them worse. The family `herd`: 1.17% to 0.81% |
| Except on an uplink that local transfers fill | Without this, `bufferbloat` went from 0.196% to 0.258% of critical time; with it, 0.231%. Those six reporting seeds prompted it, and one still has 825 MB of metered data for 506. Ten other seeds have 0.96 of the critical time, 1.11 of all, and the same metered data |

| Rejected (switch) | Result, as ratios of critical and all time unless stated |
|---|---|
| Finish a paced exit early while a target has no queue (Z, y) | 0.96 and 0.69 in three families. But where the alternatives barely suffice, twice the time for all flows (y: 1.4 times), and critical flows suffer |
| Throttled flows also move (T) | 1.18 and 0.91 |
| No limit on a thin class beside a large one (F) | 1.36 and 1.16 |
| Bursts from the first losses (BCD) | 1.15 and 1.00. Twenty times the probe budget (U) changes nothing, alone or with them |
| Loss is significant at a score of 2.8, not 3.5 (L) | 0.99 and 0.98, with 6% more metered data |
| Faster samples of a lossy path that flows have left (G) | 1.09 and 0.92, with 12% more control traffic |
| Sample the alternative before the breach (EV) | 1.44 and 1.11: flows moved to paths with the same fault |
| Overlap the round trips for all flows and for second paths (MOI) | 1.09 and 1.08 |
| Copies continue for about 10 s more (H) | 0.94 and 1.01, with 8% more metered data |
| Copies from half of the loss limit (N); also on delay, pausing only at a review (ANOh) | 0.98 and 1.02; 0.93 and 1.01 with 4% more metered data |
| Search at the first silence of critical data (Q) | 2% less time on dead paths |
| The passive end answers idle probes in the next tick, which keeps idle tunnels ready | 0.97 and 1.01 on the whole suite. Most peers are active at both ends |
| Delete five rules together (d2345); only `recentUseDuration` (d) | 1.07 and 1.08; 1.02 and 1.02 |

So no constant was deleted. The named constants of `internal/routing`, without enumerations, number 216 in `a5dadaf` and 265 in build G.
The baselines stay in the gateway, because `strategy` is a released setting and the lab's real processes need it. Build J puts their selection rules in one file.

`equal-paths` has 0.50 and 0.15 moves per flow-hour on seeds 1 and 3. In `carrier-outage` at `--scale 0.02`, 2 of 365 flows are on cellular 60 s after the repair.

## A third attempt

Shares of the avoidable time after the move to path groups and before standbys (`fa605a05`): simulated, 23 families of equal weight, 40 gateways, six tuning seeds.

| The flow was | Critical | All |
|---|--:|--:|
| In the first 1.5 s of loss; of a dead path; of latency | 19%; 13%; 12% | 15%; 16%; 7% |
| Free to move after that, with loss; with latency | 7%; 6% | 9%; 7% |
| Within a dwell time | 17% | 16% |
| Placed or moved onto a bad path | 17% | 15% |
| Under a rate limit | 0 | 9%, from 13% before [fewer classes yielded](sparing-small-classes.md) |
| Waiting to open | 10% | 5% |

| Change, on six seeds of the families that it concerns | Result | Kept |
|---|---|---|
| The queue that a path's other classes wait in counts for that path, not only in the median of its uplink | `starved-class` 1.98% to 1.40% | Yes |
| A relayed path counts as marginal within 5 ms and 5% of the latency limit. The lasting breaches by latency are flows whose only good path is a relayed one, just within the limit | With the next: `dark-datacenter` 0.43% to 0.40% | No |
| After loss in both directions, the packets of both clear an alternative | With the previous: `heavy-line-loss` 0.41% to 0.54%, and the same critical time | No |

Loss is the largest share that is left. Its first second and its dwell times need repair in place, which no choice of path replaces.

With path groups and standbys (`5f6561bd`), both scores are 0.71 of release 0.3's, so **the target of a third was missed**. That is 18 families, 40 gateways and three reporting seeds, and release 0.3 ran with its own lab, whose packets are evenly spaced.
Four families are worse: `bufferbloat` (0.39% to 0.96%) and `light-trunk-loss` (0.22% to 0.27%) in critical time, and `handovers` (1.08% to 1.27%) and `light-line-loss` (0.18% to 0.28%) for all flows.
The first was not traced. It remains without standbys, without the filter of spikes and without proportional shares, and six tuning seeds do not show it.
`elastic_goodput_ratio` is 0.97 or more in every family with transfers but `excess-demand`, whose one such seed has 0.74, against a target of 0.8.

## The baselines after repair

The saved baselines dated from before path groups, and `make suite-check` would have passed scores 2.4 times today's. They were regenerated at `236e1927`. Against the old ones, with 40 gateways and three tuning seeds:

| Ratio to the old baseline | With hub load | Without |
|---|--:|--:|
| Score: critical, all flows | 0.51, 0.49 | 0.47, 0.52 |
| `herd`: critical, all flows | **1.59**, 0.54 | 0.36, **2.04** |
| `one-way-failure`, critical | **1.27** | **1.22** |
| `bursty-trunk-loss`, critical | **1.15** | **1.28** |
| `excess-demand`: critical, all flows | **1.10**, 0.76 | 1.01, **1.05** |
| `bufferbloat`, critical | **1.08** | **1.06** |
| `dark-datacenter`, all flows | 0.98 | **1.05** |

No other family is above 1.02. The model of hub load changed between the two, so the second column is the fair one.
**The regression in `herd` is not gone.** That family was at 0.56 to 0.72 after the changes to [rate control](herding.md), and is at 2.04 again after later changes of timing. The new baseline no longer shows it.

Builds A to J are development builds after release 0.2, whose changes the history combines in `5ccd30b`.

## A fourth attempt

Shares of the avoidable time at `9412f11a`: simulated, 23 families of equal weight, 40 gateways, `--hub-load 3000`, three or four tuning seeds.

| The flow was | Critical | All |
|---|--:|--:|
| In the first second of a dead path; of loss; of latency or jitter | 20%; 20%; 10% | 18%; 13%; 5% |
| Free to move after that | 8% | 11% |
| Within a dwell time, or moved onto a bad path | 13% | 17% |
| Placed on a path beyond its latency limit; with loss | 10%; 7% | 10%; 4% |
| Under a rate limit | 0 | 16% |
| Waiting to open | 11% | 6% |

| Change, alone | Result | Kept |
|---|---|---|
| [Limits rise by the headroom, and flows stay after an overload](herding.md#the-root-cause-of-that-regression) | Halves the time of a network whose trunk fills | Yes |
| Flows of priority 4 to 7 leave for a metered uplink without the wait for a queue (`44246351`). Their times on a dead path had two modes, at 0.25 and 1.8 s, and the second was that wait | 0.875 of the time of all flows on 18 runs of six families, and 0.93 of that without any wait on a silent local uplink. Metered data rose by about 1% with each. Measured without the next condition | For paths with up to 2 Mbit/s. A transfer must not go there for a queue |

On three reporting seeds of the 18 families that release 0.3 has, without hub load, the scores at `60a327f5` are **0.43 of that release's for all flows, and 0.59 for critical ones**. They were 0.46 and 0.63, so the target of a third is missed.
Worse than 0.3 are `bufferbloat` (1.41) and `bursty-trunk-loss` (1.05) in critical time, and `dark-datacenter` (1.03 and 1.01). `excess-demand` is at 0.98, and its one seed with transfers has an `elastic_goodput_ratio` of 0.77 for a target of 0.8.
Copies and repair are 13% of the bytes, and 21% in the worst family. No run had a violation.

### What stands in the way

- **The first second is half of the critical time.** A site with one wired line has no copies until a fault shows, and loss needs tens of packets to show. A third of release 0.3's score is 0.57 of the present one, so nearly all of the rest would have to go.
- **Limits that only a relayed path meets, by a few percent.** Of 51 such flows in five runs, 31 had a single path that met the limit. For 36, none of up to four listed paths was more than 3% under it. A search asks a few relays and backs off, and its estimates are not that exact.
- **Experiments on random loss** are 70% to 80% of the time of all flows in `light-trunk-loss` and `futile-degradation`. Only a cut tells a policer from a lossy line, and repair needs the same verdict.
- **`bufferbloat` (bug 1040).** On ten reporting seeds its critical time is 0.42%, against 0.22% in release 0.3, and **0.19% without standbys**. A modelled transfer offers about five times a line's rate from its first packet, and fills the buffer before a step of rate control.
  That looks like a silence, so the transfer is copied to the standby, and fills the second line 0.2 s after the first. Calls then have no clean path in their pair. Nothing compares a standby's copies with its capacity.
  The inventory states no download rate, so such a bound would also take the standby from a download on an asymmetric line. Refusing copies beyond three times the stated capacity gave 0.40%, and was not committed.
  In seed 9, that variant and the one without standbys each had two violations of `dwell`. In the latter, one flow left a path that delivered everything, as in [bug 243](bug-243-deep-buffer.md).
- **`excess-demand`:** 72% of its time is rate limits while the demand exceeds every trunk. The metric calls that avoidable because it assumes empty queues. Limits that hold a queue short must also leave some of the link unused, which costs the transfers.

### The other conditions

Simulated at `145b97d6`, scale 0.03, `--hub-load 3000`, one run each, no violation. Release 0.3 ran with its own lab.

| | Release 0.3 | Now |
|---|---|---|
| `main-job`, seeds 101, 103 and 105: avoidable %, all flows | 1.54, 0.95, 2.71 | 0.20, 0.11, 1.19 |
| Critical flows | 0.086, 0.052, 0.065 | 0.038, 0.042, 0.047 |
| `herd`, seeds 101 and 103: overload in s | 35.4, 21.2 | 12.0, 2.6 |
| Its swing in % | 12.6, 10.8 | **23.8**, 9.0 |
| `herd-small-flows`: overload in s | 18.9, 3.6 | 2.6, 1.2 |
| Its swing in % | 3.8, 6.3 | 2.4, 2.4 |
| A healthy day (`veltora`), seeds 101 and 103: moves | 3, 1 | 1, 0 |
| Data on metered uplinks, MB | 0.10, 0 | **0.85**, 0 |
| Probes on an idle metered uplink, GB a month | 0.55, 0.42 | 0.47, 0.37 |
| Control traffic of a branch, kbit/s | 162, 162 | 144, 142 |
| CPU of a branch; of the mean hub, % | 0.70, 0.68; 46.8, 45.9 | 0.64, 0.64; 46.5, 45.9 |

The swing of seed 101 remains; [herding](herding.md#the-swing-of-the-scenario) has its cause on another seed. The metered data of that seed's healthy day is all copies, in two minutes at 101 sites, and no flow moved there.

### The baseline without hub load

`make suite-check` failed at `8e0ed052` without hub load: the scores were 1.05 and 0.93 of the baseline's, but `heavy-trunk-loss` had 4.6 times its critical time. That was one call in seed 4, which moved for cost to a lossy tunnel and was bound for the last 6 s.
So that family was compared on more seeds, and the baseline was then regenerated. The one with hub load passes (0.99 and 0.97), and was kept.

| `heavy-trunk-loss`, avoidable %: critical, all | `9412f11a` | `8e0ed052` |
|---|--:|--:|
| 14 tuning seeds | 0.062, 0.147 | 0.077, 0.168 |
| 14 reporting seeds | 0.037, 0.176 | 0.028, 0.174 |

Together that is 6% more of each, and single seeds differ by a factor of two or more in both directions.
