# Rebuilding the routing core

## Problem

The [reference](reference.md) missed the commonest fault, loss on one access line. An idle path has ten samples in its window, so
it looked clean although it crossed the lossy line, and the dwell time then held the flow there.

## Design

Four packages replace three. `probe` has one detector for paths and uplinks. `estimator` has one interval estimator for paths and
risk groups. `selector` plans from values alone, and `steering` holds the timers. [Measurement](../docs/design/measurement.md) and
[path selection](../docs/design/path-selection.md) describe them.

## Steps

Each figure is the suite's critical score over the reference's: simulated, 200 gateways, tuning seeds, no rate control.

| Step | Ratio | What the runs showed |
|---|--:|---|
| Risk groups, and runs of doubling length | 0.78 | Flows still moved to paths that had the same fault |
| A target must show that it lacks the fault, in samples since the fault began | 0.77 | Group counts from before the onset had cleared faulty paths. Reports now expired on arrival |
| Reports use the newest 8 s; probe bursts only for critical flows | 0.73 | |
| A reordered probe of a burst is not lost; a breach lasts while the mean is beyond the limit | 0.66 | A breach had ended before its search did |

## Rejected

| Attempt | Result |
|---|---|
| A breach at a lower bound of 0.35 of the loss limit, not 0.5 | False moves. Even at 0.5, a path with half its limit breaches 3 to 20 times an hour |
| Skipping a test when the peer confirms the silence | `hard-failure` 0.92 instead of 1.05, but a spike of 0.79 s then broke promise 5 |
| Changing a service's site without a last test after `failover_delay` | `dark-datacenter` 0.90 instead of 1.17, but flows left sites that had come back |
| Moving a flow that fills its path by itself | It takes its queue along: `bufferbloat` 0.92 instead of 0.67 |

## Herding

The herding test (162 gateways) first missed its limit in half of the seeds, because bulk flows overloaded the small trunk that
critical flows had just reached. Means of 48 seeds:

| Variant | Critical p99 (ms) | Overload (ms) | Misses |
|---|--:|--:|--:|
| First version | 1,640 | 990 | 25 |
| Exit steps of 700 ms, not 450 | 1,510 | 1,180 | 19 |
| Bulk flows avoid the critical flows' uplinks more strongly | 1,810 | 1,070 | 26 |
| A queue's bound at 1.4 standard deviations, not 3; a weight scale of 0.3 ms, not 1; targets compared with the mean loss | 1,235 | 500 | 3 |

Pacing cannot help while the feedback comes only from a full queue. But the lower confidence raised a healthy branch's control traffic from
131 to 159 kbit/s, so it applies only while a group shows loss. At other times 3 was too high as well: on `veltora` with 70 gateways,
rate control then throttled flows in four of five seeds, and in none at 2.2. The likely cause is that it holds a full link's queue
short, so that selection keeps adding flows. Selection should learn of a limit directly.

## Floors

Telling a loss of 1% from 0.5% at the estimator's confidence takes on the order of a thousand packets, and showing that a target lacks it takes
400 more. That is 1 to 2 s at a branch's 700 packets/s. Bursty loss cannot show before its first burst, and a second fault within 30 s
that is no failure must wait for the dwell time. Hard failures were already near one timeout and one round trip. These families
are why selection alone did not reach a third of the reference's score.

## Size

The packages have 102 numeric constants, against 125 in release 0.1, and about 5,900 lines against 4,881. The goal was a third of the constants.
