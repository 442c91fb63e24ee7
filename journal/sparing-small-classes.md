# Which classes yield to a queue

## The problem

A rate limit puts every flow of a class, one priority on one path, out of its SLA, however slight the cut. After the busiest trunk of `main-job`
fails at scale 0.03, two overloads of under a second throttled nearly every class on the small trunk for 3 to 6 s. That was half of all avoidable
time (1,078 of 2,198 flow-seconds, seed 2). The trunk meanwhile ran at 70% to 85%, because flows had also moved away.

## Options

All simulated, with `--hub-load 3000` and tuning seeds. The families have 40 gateways and three seeds, `excess-demand` eight; cells are the avoidable
percentage of all flows, and of critical ones after a slash. *Busy* is `veltora` at scale 0.03 with 10 peers, whose midwest `mpls` trunk fails; cells are
flow-seconds under a rate limit, seed 2. `excess-demand` varies by a factor of 100 between seeds, so only large differences mean anything.

| Variant | `bufferbloat` | `herd` | `excess-demand` | Busy |
|---|--:|--:|--:|--:|
| `ea1317e` | 1.29 | 1.25 | 4.85 / 0.32 | 1,162 |
| Exempt a class under 64 kbit/s, or with four times its load below it at the sender | 0.63 | 1.31 | | |
| That, and path selection avoids throttled paths | 0.60 | 1.20 | 4.97 / 0.35 | 875 |
| Ranked classes, and path selection avoids throttled paths (commit `3536ac87`) | 0.73 | | 5.89 / 0.52 | 219 |
| The same, but only as a weight for new flows and moves | | | 5.87 / 0.71 | |
| **Ranked classes alone** (commit `e4278360`) | 0.75 | 0.88 | **3.81** / 0.35 | |

The unconditional exemption is the best in `bufferbloat`, but it never drains a link that thin classes fill together: a test with 100 such senders stayed
congested for 28 of 30 s. It also helps little at a hub, where a branch does not see the others' lower priorities. So the receiver ranks the classes,
and the share that yields grows until the queue responds.

**Avoiding throttled paths was removed.** Beside ranked classes and grants it changed Busy by under 7% either way, and it cost half again as much in
`excess-demand`. The likely reason, which was not traced: where every trunk is full, the unthrottled paths are those whose limits have not begun or were undone.

## What failed

- **Escalating over four feedback delays.** With half of a link foreign, the receiver rejected the experiment before enough classes had yielded, and the link stayed
  congested for 36 of 60 s. Loss now makes all classes yield at once.
- **Escalating from the first report.** A 6% overload throttled 37 of 40 senders before any cut could have shown.
- **Relaxing slowly from the start.** Rate-limited time in Busy stayed at 1,048. Lifting the limits once, quickly, and with thin classes last, gave 417.

## A changed test

`newCongestedNetwork` checked that the smallest sender had a limit before a test began. That sender is now spared, so it checks the largest.

## Limits for impairments that are no congestion

Rate limits were 15% of the suite's avoidable time, and 86% in `futile-degradation`. There a step of the delay with random loss looked like a full buffer, and each path to which
flows moved later repeated the test. Cells are the percentage of all flow time under a rate limit: simulated, 40 gateways, six tuning seeds. `excess-demand` varies between 1.8 and 2.7 by chance.

| Variant | `futile-degradation` | `slow-drift` | `light-trunk-loss` | `handovers` | `cellular-failover` | `excess-demand` |
|---|--:|--:|--:|--:|--:|--:|
| Before | 1.66 | 0.41 | 0.07 | 0.10 | 0.07 | 2.72 |
| New paths inherit a rejection; loss does not make all yield; escalation five times slower | 1.37 | 0.26 | 0.07 | 0.10 | 0.03 | 1.76 |
| The first two, and steps of the delay become the baseline | 0.80 | 0.15 | 0.06 | 0.07 | 0.03 | 2.71 |
| **Inherited rejections, steps, a narrow first test of loss without a queue, and exempt interactive classes** | 0.97 | 0.10 | 0.03 | 0.05 | 0.01 | 2.75 |

Over eight families the last row has 0.88 of the avoidable time of all flows, and the same critical time. Each mechanism has a test in `impairment_test.go` that fails without the change.

These failed the tests of real congestion, and were dropped:

| Attempt | Result |
|---|---|
| Loss never makes all classes yield | With half of a link foreign, it stayed congested for 22 of 60 s |
| That, with slower escalation | 55 of 60 s |
| That, and sparing again at 12% a second | A policer lost packets for 50 of 60 s |
| Exempting a small load wherever few paths report | Behind a 20 ms buffer, few of 50 paths report at a time, and the link was bad for 38 of 60 s. The exemption now ends for a congested risk group |

## Spikes

In `late-hosts` a hub's delay rises by 200 ms for 0.4 s, every 1.7 s. Each spike ended just after the cuts for it, so each experiment succeeded, and the cuts added up. Hiding a jump for 0.5 s took the avoidable time
from 9.7% to 4.8% (simulated, scale 0.03, `--hub-load 3000`, seed 2). That run hid jumps from 50 ms, which left a half-foreign link congested for 27 of 60 s in a unit test, so the bound is 80 ms.
Rate limits remain most of what is left.

## What stands in the way

Flows between branches across a full trunk get no ranks from a hub. A delay that grows slowly for other reasons is tested as a queue, for 0.4 s at every 20 ms.
