# One failure deadline

## Problem

At `ea1317e`, eight durations defined "silent long enough": 1.1, 1.7, 2.0, 2.1, 2.4 (twice), 2.8 and 2.9 s. The prober, the selector and the guard each decided whether a silence overrode the dwell time,
and the prober and the selector each estimated the onset in their own way. Slow paths had a second detector with its own message. A review by a model traced 11 open bugs to timers that competed.

Two readings of the promises had made that necessary: 3 s even on a path with seconds of packets in flight, and no `path_failed` move from a path that delivers. Now a failed path's round trip of over 1.1 s is added to the limit,
and outside its dwell time a flow may move on suspicion.

## Design

[The deadline](../docs/design/failover.md#the-deadline) has the rules. `down` is a quick suspicion; `failed` needs the deadline and 20 requests that timed out; every wait is a reserve before the deadline.
A standby can start its copies on `down` or earlier, and silence in the data stream can start a test, without a change to the deadline, which depends only on the last delivery.

| Question | Choice | Rejected |
|---|---|---|
| How a slow path gets its 20 timeouts | A list of the requests since the last echo, whoever sent them, and a request every 100 ms for dwelling flows | A deadline of two round trips and 0.6 s, which exceeds the limit from a round trip of 2.4 s. Counting the silence alone, which is 5 probes: by calculation, 25% loss would fail about one such path in ten in each dwell time |
| A failure that changes its direction | The onset stands until a later round trip, unless the round trip grew | No such rule: a prototype failed `TestFailureThatChangesDirectionIsLeftInTime` |
| A pair within its dwell time | Keeps a silent first path until the verdict, with its offer stored | Dropping it at 1.7 s, after which it could add no path for 30 s. An earlier verdict for pairs, which was their part of [bug 243](bug-243-deep-buffer.md) |
| A relay's pause | The relay drops what it held ([bug 573](bug-573-failure-at-end-of-relay-pause.md)) | Any rule at the owner, which cannot tell it from a queue |

That choice for pairs cost too much, as two other developers (models) found. Within its dwell time a pair replaced a path after 2.8 s instead of 1.2 s, and could not escape outages of 2 s.
So a pair now takes P5's silence as proof if a dense data stream has stopped (`HasStreamFailed`). A queue would have to grow over ten times faster than time passes to imitate that. Flows with one path keep the full deadline, as at `ea1317e`.

| Avoidable % of critical flows, simulated | `ea1317e` | Pairs wait for the deadline | With `HasStreamFailed` |
|---|--:|--:|--:|
| `peering-failure --scale 0.03 --hub-load 10000 --warmup 12s`, seed 2 | 2.29 | 3.72 | 2.14 |
| Family `triple-failure`, 40 gateways, 3 seeds | 0.47 | 0.60 | 0.49 |

## The wait for a queue

The first version kept the old wait of flows that are not critical, 2.1 s after the onset. It was much worse. The selector used to count from the last probe, which was up to 2 s early and differed by path.
That error had shortened the wait, and had spread the moves of a herd. With the prober's exact onset, all flows behind a trunk left in the same instant.

Simulated, `main-job --scale 0.03 --hub-load 3000`, seeds 2 and 4; families with 40 gateways and two tuning seeds, as ratios to `ea1317e`. Two seeds show only large differences, and `herd` is the noisiest.

| Variant | Main job: avoidable %, all | Critical | `hard-failure` | `herd` |
|---|--:|--:|--:|--:|
| `ea1317e` | 1.89, 1.90 | 0.072, 0.192 | 1 | 1 |
| One deadline, wait of 2.1 s | 3.26, not run | 0.262, not run | 1.24 | 2.85 |
| Wait of 1.2 s, turns counted from the onset | 2.00, 1.95 | 0.232, 0.205 | 0.94 | 1.22 |
| **Wait of 0.7 s, turns counted from its end** | 1.16, 1.40 | 0.059, 0.058 | 0.73 | 1.61 |

So the deadline alone gains nothing; the second row is what it does by itself, and the third about restores the old mean wait. Over all 18 families, the second row had 1.08 times the avoidable time, 0.96 times the critical, and the same 14 false failovers.
The landed version also keeps the long wait before a transfer moves to a metered uplink.

At 3,000 gateways (simulated, `main-job`, seed 101, one run, before that last rule):

| | Avoidable %, all / critical | First trunk: recovery p50 / p99 ms | Busiest trunk | Its overload, ms | Violations |
|---|--:|--:|--:|--:|--:|
| `ea1317e` | 0.710 / 0.062 | 1,394 / 2,104 | 1,402 / 2,117 | 700 | 0 |
| One deadline | 0.626 / 0.058 | 807 / 2,159 | 1,309 / 2,225 | 0 | 0 |

## Moves at `down`

With grants, flows towards a hub no longer wait for a queue. Neither do those on a silent local uplink with a light load, which no other gateway shares. The two rules were only measured together. All figures are simulated.

| Avoidable %, all / critical | Grants, with the wait | Without it |
|---|--:|--:|
| `main-job --scale 0.03 --hub-load 3000`, seed 2 | 0.98 / 0.077 | 0.73 / 0.067 |
| The same, seed 4 | 0.80 / 0.059 | 0.52 / 0.063 |
| `herd` at that size, mean of seeds 2 to 10 | 0.44 / 0.021 | 0.52 / 0.025 |
| `herd-small-flows`, likewise | 1.58 / 0.020 | 1.38 / 0.020 |

Three of the ten pairs of herd runs had equal figures, and the others differ in both directions. The four pairs that were inspected had no `path_failed` move at all, so the differences are probably chance.

| `main-job`, 3,000 gateways, no violation | Avoidable %, all / critical | First trunk: recovery p50 / p99 ms | Busiest trunk | Its overload, ms |
|---|--:|--:|--:|--:|
| Seed 101, `ea1317e` | 0.710 / 0.062 | 1,394 / 2,104 | 1,402 / 2,117 | 700 |
| Seed 101, grants with the wait, on an intermediate build | 0.462 / 0.059 | 740 / 1,086 | 928 / 1,451 | 0 |
| Seed 101, grants and moves at `down` | 0.280 / 0.059 | 478 / 1,131 | 527 / 970 | 0 |
| Seed 103, `ea1317e` | 0.706 / 0.058 | 1,390 / 2,088 | 1,405 / 2,120 | 510 |
| Seed 103, also with `HasStreamFailed` | 0.293 / 0.056 | 486 / 1,084 | 584 / 1,101 | 0 |

The cost is false failovers. In two seeds with 40 gateways they rose from 0 to 9 in `noisy-day`, from 1 to 20 in `second-fault` and from 15 to 19 in `bufferbloat`, whose critical time rose from 0.31% to 0.41%, which is not traced.
What remains of the half second is presumably detection: the first miss on a sparse path, and then a test that outlasts a spike. A standby and suspicion from the data stream address that.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| The checker's `TestFailover`, "round trip of 2 s" | Delays only the alternatives. New cases delay the failed path, or both | The fault also delayed the failed path, which now lengthens the limit |
| The audit's `failure_verdict` and its mutant | A count, `false_failure_count`, with the same tests of what explains a move | A move on suspicion is no violation. `owner_dwell` judges those within the dwell time |
| Five tests in `slow_path_test.go` | The same faults, with 3 s plus the round trip | The new limit |
| The expected failures of bug 16 with 2, 2.9 and 3.5 s of delay, with a busy hub and with held packets | Assert the promise; the first three are cases of the tests above | They pass |
| The expected failures of bugs 572 and 573, and of bug 243 for a pair | Assert the promise | They pass |
| `TestTrunkThatShrinksCausesNoFailover` | The same queues move no dwelling flow, and none to a metered uplink | Other flows may move on suspicion |
| `TestQueueBeyondTheWaitIsExpectedToCauseFailover` | `TestQueueMovesAFlowAtMostOnceInADwellTime` | Likewise |
| `TestFlowDwellsOnAPathWhoseBufferFillsAtOnce` | Deleted | It repeated the expected failure of bug 243 |
| `TestTransfersDoNotFailOverFromATrunkThatShrinks`, with real packets | `TestTransfersSurviveATrunkThatShrinks`: the same fault. The transfers progress in every phase, and no branch has more failovers than transfers | On a loaded machine 4 of 24 transfers left once, outside their dwell time, which P5 permits. An overflowing queue can take every probe until the last wait ends. Those moves go to a metered uplink, which costs money for a dwell time. Only virtual time can exclude that |
| `TestFailureStaysConfirmedWhileFlowsWait` | Begins after 3 s instead of 2 | The verdict comes at the deadline |
| `TestRelayDiscardsPacketsThatWaitedThroughALongPause` | Its packet that must arrive waits 250 ms instead of 1 s | Bug 573 |
| The detector's tests of the 1.1 s silence and of `minFailureAge` | `TestFailureDeadline`, and a verdict exactly at the deadline | The deadline holds that silence now. `TestOnlyFailureOverridesDwellTime` is unchanged |
| `TestUntracedSeedsAreExpectedToViolateAPromise` | A test for each cause ([bug 671](bug-671-untraced-seeds.md)) | Three of its seeds passed by a change of timing alone |

## Random seeds

Seed 910285 broke P5, also at `ea1317e`. A peer rebooted in 93 ms behind 4.2 s of delay, so the packets in flight reached a process without their keys, and the path was silent for a round trip.
On a slow path the deadline now counts from the restart (`TestRestartOfPeerKeepsDwellingFlowOnSlowPath`).

Of 350 runs of new seeds on two intermediate builds, four had a violation. [Bug 671](bug-671-untraced-seeds.md) has the first. `ea1317e` ran only 42 of those seeds, with none.

Seed 910196 was a regression of this design. Flows took a dead default path whose last round trip had been 8.6 s, and the deadline added that to their arrival. The round trip now counts only from the last delivery (a case of `TestFailureDeadline`).

Of 88 more on a later build, seed 911019 had one: [bug 710](bug-710-binding-after-site-change.md).

Seed 910260 is another form of [bug 321](bug-321-slow-default-path.md): the owner paused for 7.7 s while a first flow waited, and the pause used up the wait for a slow default path.

## Review

An independent review by a model found the checker's and the audit's allowances equal to the contract, and the replaced tests as strict, except:

| Finding | Outcome |
|---|---|
| A deleted expected failure was a change of site, which no suspicion permits | Restored as [bug 711](bug-711-queue-at-service-site.md) |
| Closing bug 572 costs a move within the dwell time: two queues in turn, whose gaps add up to the deadline | Named in the known issue of bug 243 |
| No test had a step in delay under a dense stream, nor a relay's pause between 250 ms and 11 s | Added |
| No mutant guards the audit's `false_failure_count`, so a gateway that calls every move `path_failed` passes the audit | Open. Only tests on constructed records cover the count |
| The replaced test with real packets bounds the failovers of a branch, and not of each flow | Stated above. The move that made the old test fail was not reproduced |
