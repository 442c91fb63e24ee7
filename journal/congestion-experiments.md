# Undoing cuts that have no effect

## Problem

With real TCP, a route that grew by 20 ms cut a download to 0.1 Mbit/s for 30 s, and 1% of random loss throttled it for 20 s.
The receiver reported a queue from 6 ms, but tested whether it responded only from 16 ms. After one success it never sent a verdict again.

## Real packets

`go test ./internal/dataplane/forwarder/e2e -run '^$' -bench GoodputUnderImpairments -benchtime 1x -v`: 37 gateways in network namespaces, 20 Mbit/s,
a 30 ms round trip, 35 s. Goodput is a share of that of a twin branch without rate control. One run each, on a shared machine with 32 virtual EPYC cores
and a load average of about 50. Its stalls look like queues, and dips came in all cases at once.

| Case | a5dadaf | Build A |
|---|---|---|
| CUBIC, no impairment | 93% | 87% |
| CUBIC, 12; 20; 40 ms longer | 44%; 4%; 38% | 85%; 86%; 82% |
| CUBIC, 80; 200 ms longer | 65%; 26% | 64%; 49% |
| CUBIC, 20; 80 ms longer for 5 s in 10; 30 ms for 1 s in 2 | 9%; 45%; 25% | 82%; 68%; 74% |
| BBR, 28 ms longer; 60 ms longer with 3% loss | 22%; 41% | 82%; 77% |
| BBR, 0.3%; 1%; 5% loss | 45%; 43%; 83% | 89%; 86%; 81% |
| CUBIC, 1% loss | 78% | 76% |
| 74 kbit/s, 15% loss | 90% | 95% |

The test's five cases at 10 Mbit/s have 86% to 98%. The target of 85% is missed in ten of these sixteen cases, most of all by long steps:
the twin has filled a 200 ms buffer, so its window already fits the longer route, while CUBIC behind a short queue needs 10 s to grow.

| Change | Alone |
|---|---|
| Numbered experiments that the sender can undo, with a bound on their cuts | Simulated suite, 40 gateways, 4 seeds: all flows 0.83, critical 0.96 |
| CoDel's target behind a limit at 75 ms, not 15 (measured with one reader of the counters) | 10 Mbit/s, 80 ms longer: 70% to 87% |
| The first limit starts from the last half second's peak rate | 1 MB downloads on 50 Mbit/s: 0.3 s and then 0.65 s, to 0.3 s throughout |

## What failed

The first figures are the utilization of a full link, in the package's fluid model.

| Attempt | Result | Change |
|---|---|---|
| An experiment succeeds when the loss pauses | Random loss pauses often, and each time the cuts stayed: 41% to 65% | The fall must be significant, until a policer is known |
| Test that significance in every period | Reordering moved losses between periods, and passed it | Test only after 1.5 s |
| A fall from the peak delay is progress | Spikes, and the reordering that they caused, kept a 10 ms step from its verdict: 37% | Only a delay that lasted 250 ms is a peak, and late packets retract losses: 87% |
| Loss in any episode counts | Background loss made real queues look unresponsive | It must reach the onset's level |

## The verdict collapsed a cellular trunk

The suite at 40 gateways showed no harm from the 3 s verdict, but `cellular-rush` (simulated, `--scale 0.1 --cpu-speed 100`, seed 2) went from 1.4% of avoidable
critical time to 6.0%. Senders gave up while the failover's tests still added load. Then 60% of the probes on cellular were on relayed paths over the same trunk,
and it was offered 60 Mbit/s for a capacity of 22. The earlier code was only lucky: on a shortened copy of the scenario it collapsed too (6.8%, against 2.0% now).

| Change | Alone, on shortened copies |
|---|---|
| Loss, not only a growing queue, postpones the search after a miss on a metered path | The collapsed trunk is offered 31 Mbit/s, not 60 |
| No verdict while the queue grows, or on a full buffer that the path has just joined | 4.9% to 2.4% |
| Once a tunnel has answered, no tests of metered relayed paths that are no better | Time on dead paths halves, and a `failover` violation ends |
| A standing queue on most paths of a group begins an episode | 11.5% to 4.6% where the queue grows slowly |
| Thin paths rise slowly for 8 s | 2.1% to 1.8% |
| All five, on seven congestion families | Critical 0.91, all flows 1.11. So the slow rise now needs recurring congestion |
| Not kept: a token bucket for relayed tests; longer timeouts or deeper cuts on thin paths | Under 10% each |
| Not kept: exempting flows under 40 kbit/s | 4.2% to 7.8% |

At `--scale 0.1 --cpu-speed 100 --seed 3`, from build B to build A, which includes other changes of routing, `cellular-rush` went from 2.12% to 1.57%
and `carrier-outage` from 0.29% to 0.25%. The targets are 0.4% and 0.1%. In the first, the queue still peaks at 20 to 50 ms every 3 to 4 s, probably because new
flows start without a limit. In the second, 87% is the 0.4 s that a flow without copies needs to fail over.

## A trunk that only shrinks

When six branches' trunk fell from 40 to 5 Mbit/s, probes waited longer than their timeout, and 3 of 24 transfers failed over although data kept arriving.
A longer timeout would not fit the 3 s of a one-way failure. So the path still goes down, and only the departure of non-critical flows waits, as that of greedy ones did.
With a 400 ms buffer, three runs had no failover, and a5dadaf fails that test.

## A spike that leaves a short queue

The goodput test once got just under 85%. In one trace, a 100 ms spike left 6 to 9 ms of queue, so its cut was kept. Build C undoes such cuts, which raised
a unit test's utilization from 28% to 92%. With real packets it gave 87% to 93% against 91% to 93% without, so it is reverted.

## Noise of the delay

On 8 virtual cores with up to half of their time stolen, a download without any impairment got 44% of its twin's goodput. A trace showed a ratchet:
each stall raised a period's mean delay over 6 ms, the cut started from the rate that the stall had lowered, and the slow rise began again.
The figures are real packets and single runs. The stolen time differed between runs, so small differences mean nothing.

| Change, each on top of the previous | Result |
|---|---|
| The least delay of the latest packets bounds the queue; CoDel's target behind a limit is 200 ms | The test's CUBIC cases: 87% to 90%. A delay that returns every 2 s still ratchets the limit to its floor |
| A limit returns to its proven rate, and an undone experiment does not resume a fast rise | The test: 94% to 95%. The benchmark: mostly 80% to 86%, with a mean limit above the line's rate |
| A limit's bucket holds 15 ms, not 4, because late timers lost a fifth of its tokens | The benchmark: 88% or more, but for one case with 79% |
| The first cut ignores the growth of a sudden short queue | Fluid model, 15 ms for 1 s in 2: 84.5% to 92% |

At build D, 17 of the benchmark's 18 cases have at least 87%, with 91% under stalls of 100 ms or 1 s. "30 ms longer for 1 s in 2" has 82%.
In the simulated suite (40 gateways, 3 tuning seeds) the scores with and without rate control are 0.182 and 0.236 for critical flows, and both 0.624 for all.
`slow-drift` (0.66% against 0.35%) and `light-trunk-loss` (0.41% against 0.31%) still cost non-critical flows: any cut of an inelastic flow counts as a breach.

| Tried and not committed | Result |
|---|---|
| Loss cuts only the lowest priorities of a path | A policer with 8 senders was exceeded for 33 s of 60 |
| A full return after every short queue | Beside foreign load the queue never drained, and each verdict added 10 ms of it to the baseline |
| The fall of a short queue counts as progress | Ended that creep on some seeds only |
| A return without a ramp | Failed the tests with a 1.5 s buffer |
| No bound on an experiment's cuts while the queue grows | No gain on seven families |

The creep remains where foreign load is 80% of a link with 30 senders, as it did before these changes.

With the longer queue, the trunk that shrinks overflowed for longer, and 6 of 18 runs of its test failed over, nine at a time on 8 cores. The owners of uploads saw no
inbound queue. Counting reports and limits as evidence left 2 of 18. Keeping a report of a long queue valid for that queue's length,
and dropping at 400 ms instead of 600, left none.

Builds A to D are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
