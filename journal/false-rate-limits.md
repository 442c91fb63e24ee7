# Rate limits without congestion, and congestion without limits

## The problem

Two families of the suite had become worse than their baselines: `herd` by a factor of 1.8 to 2.1, and `bufferbloat` by 1.2 to 1.8. The guesses were copies that fill a trunk, and deep queues
that pass for a silence. **Both were wrong.** A timeline of each link beside the limits showed no overflow and no queue anywhere in the last 41 s of `herd` seed 4, while limits kept beginning.
In `bufferbloat`, full buffers stood for 20 s without one report.

An experiment takes any improvement that follows a cut for its effect. Noise improves by itself, so it confirmed every cut. All figures are simulated, with 40 gateways and `--hub-load 3000`.

## Limits without congestion

| Cause | Change | Gain alone |
|---|---|---|
| Once a policer was known, one lost packet of 27 was reported as 3.7% of loss. The loss then paused, which renewed the policer, so a line's background loss of 0.05% held the limits for good | The loss must be significant (`f87c1daf`) | `herd` seed 4: 6.38% to 1.83% of avoidable time |
| A step of 127 ms with 1.8% of loss looked like a full buffer. Jitter, and reordering that fell with the packet rate, each started another experiment, whose cuts added up to 98% | A fall must exceed the noise, and a buffer with light loss must drain (`941ec188`) | `futile-degradation` seed 2: 3.23% to 2.31% |
| With 10 ms of jitter, an apparent queue of 6 to 13 ms came and went, and each time passed for a success | No report within the noise, and one rejection covers the inconclusive experiments before it (the same commit) | The same seed: to 1.46%. `slow-drift` seed 6 became worse, from 1.81% to 2.36% |
| A slow ramp with growing jitter | A drain from within the noise is undone (the same commit) | `slow-drift` seed 6: to 1.10% |

The price is a policer's floor. In the package's model with 50 senders, the best of twelve seeds exceeds 0.5% of loss for 7.7 s a minute, against 5.3 s. The mean is 11 s, against 14 s; with eight senders it is 19 s, against 15 s.

## Congestion without limits

The first change made the test with foreign load fail. It had passed by chance: the unchanged code failed on eight of eleven other seeds.

| Cause | Change | Gain alone |
|---|---|---|
| The senders hold a short queue at their target, so it neither drained nor halved. It was rejected and became the baseline, which rose by 10 ms each time | Any fall beyond half the noise is progress, and a steady short queue in an episode gets the whole timeout (`f87c1daf`) | Time above 40 ms in a minute: a mean of 23 s over eleven seeds before, and at most 2.1 s over 24 after |
| The limit started from the burst that had filled the buffer, ten times the link's rate, and was rejected before it reached that rate | It starts again from the present rate (`b8f6ec22`) | None that ten seeds of `bufferbloat` show: from 1.04 to 1.02 of the avoidable time before all these changes |
| A transfer filled the buffer in two periods, which looked like a spike or a step, so no episode began | A surge of the flows' rate explains the delay (`ead27180`) | From 1.02 to 0.61, and critical time from 1.25 to 0.79 |

The changes against false limits had cost `bufferbloat` a third more critical time, which the last row more than repays. Its `elastic_goodput_ratio` stays at 0.84 or 0.85, and two of ten seeds are at 0.55 and 0.70.

`TestOverloadedLinkServesPrioritiesInOrder` is still close to its bound with 50 senders and a buffer of 20 ms: three of twelve other seeds exceed it, against four before. Two variants of the fix failed it, and the one that was kept has the least drift of the baseline.

## What stands in the way

- **Many small transfers behind a policer.** Those that are spared take what the others yield, so the loss stays, and is accepted as random after 1.5 s. `excess-demand` seed 12 then loses 17% for 10 s.
  A policer delivers the same rate after a cut, and a lossy link less. Two more experiments while the delivered rate stays (`a322ee6a`) gained 8% on twelve seeds of that family, nearly all in seed 18, and none in seed 12.
  They cost `heavy-trunk-loss` seed 4 a sixth more, so they were reverted.
- **Foreign load of 90%** hides every cut, as in seed 18.
- **A limit outlasts its cause by 3 to 7 s,** because it rises slowly at first, and flows that join the path meanwhile share it. That is the rest of `herd` seed 4.

## The suite afterwards

At `5999bfdb`, with [repair](repair.md) and the other changes to routing, the short suite scores 0.51 of its baseline for all flows and 0.53 for critical ones, and 0.50 and 0.48 without hub load. No run had a violation.
`herd` has 0.56 and 0.72 of its baseline's avoidable time, and `bufferbloat` 0.75 and 0.78. On eight reporting seeds, `elastic_goodput_ratio` is 0.80 in `excess-demand` and 0.96 in `bufferbloat`.

Some families are still above their baselines, on three seeds each. These were not traced.

| | With hub load | Without |
|---|---|---|
| All flows | None | `excess-demand` 1.08, `dark-datacenter` 1.05 |
| Critical flows | `herd` 1.59, `one-way-failure` 1.27, `bursty-trunk-loss` 1.24, `bufferbloat` 1.15 | `excess-demand` 1.42, `bursty-trunk-loss` 1.29, `one-way-failure` 1.21, `bufferbloat` 1.19, `bursty-line-loss` 1.04 |
