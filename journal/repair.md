# Repair in place

On networks that nobody had tuned for, loss caused more avoidable time than dead paths did, and the dwell time forbids a second move.
On a site's only line, 2% loss each way cut a download to 13% of the line and cost a call 3.8% of its round trips. [The design page](../docs/design/repair.md) has the rules.

## Result

**Real packets**, in network namespaces on one shared machine. Each site has one line of 20 Mbit/s with a buffer of 200 ms, and the figures include the time until repair begins.

`go test ./internal/dataplane/forwarder/e2e -run '^$' -bench LossyLine -benchtime 1x` starts its traffic with the loss, and runs for 30 s with a round trip of 30 ms:

| Loss each way | 2%, no repair | 2%, seven runs | 10%, no repair | 10%, two runs |
|---|--:|--:|--:|--:|
| Round trips that a call lost, % | 3.8 | 0.03 to 0.10 | 18.4 | 0.10, 0.13 |
| Payments within one extra round trip, % | 96.4 | 98.9 to 99.8 | 78.8 | 98.1, 99.1 |
| One CUBIC download, % of the line | 13 | 58 to 73 | 2.7 | 52, 55 |

With 2% loss that begins during the traffic and lasts 40 s (three runs, round trip 34 ms): a call lost 1 or 2 of 2,000 packets, and the download kept 69%, 74% and 75% of the line, on which it gets 90% without loss.
The 99th percentile of 225 payments was 87, 89 and 109 ms, against a usual 68. The targets were 0.2%, 70% and one extra round trip, so the download and the payments each missed in one run of three.

**What stands in the way** of the download is its first ten seconds. It waits about 3 s for rate control's verdict that the loss is random, and CUBIC then needs about 6 s to regain a window that the holds
have doubled. After 25 s it has 86% to 91% of the line.

**The suite**, simulated with 40 gateways and three reporting seeds of its 23 families at a93cd78b, against `--disable repair`. No run had a violation.

| | Ratio, all flows | Critical |
|---|--:|--:|
| Score | 0.74 | 0.76 |
| `light-line-loss`, `light-trunk-loss` | 0.14, 0.11 | 0.37, 0.06 |
| `heavy-line-loss`, `heavy-trunk-loss` | 0.84, 0.57 | 0.56, 1.03 |
| `bursty-line-loss`, `bursty-trunk-loss` | 0.45, 0.89 | 0.67, 0.86 |
| `slow-drift`, `second-fault`, `hidden-policer` | 0.52, 0.70, 0.79 | 0.91, 0.75, 0.60 |
| The worst: `bufferbloat`, `flapping` | 1.41, 1.04 | 1.05, 1.48 |
| The same two on eight tuning seeds | 1.03, 0.85 | 1.13, 0.83 |
| The other twelve | 0.85 to 1.08 | 0.71 to 1.01 |

Time out of SLA, avoidable or not, fell from 3.49% to 2.35%. Copies and repair together are 15.7% of the bytes in the mean, against 14.6% for copies alone; single runs reach 42% and 41%.
A branch's control traffic rose from 70 to 74 kbit/s, and the copies on metered uplinks from 2.6 to 3.3 MB a run.

`main-job` at 3,000 gateways, seed 101, same commit, one run: no violation, 0.091% of avoidable time and 0.036% for critical flows, 18.5% of copies, and 167 kbit/s at a branch. It has no loss fault, so it shows only that repair does no harm.

**Many thin flows** are the worst case. In a 15 s cut of `main-job-busy` with 100 gateways, repair first raised the avoidable time from 0.37% to 6.5%, because the surviving trunk stayed full.
The load was markers, which the lab charged to each flow, although the forwarder sends them once for a stream and none while packets follow. With that corrected (4b1a515c, after all other figures here),
seeds 2, 4 and 6 have 0.30%, 0.25% and 1.08%, against 0.37%, 0.86% and 0.16% without repair. A real cost remains: copies and repair are 20% to 21% of the bytes against 16% to 17%, and a branch has 10 to 16 kbit/s more
control traffic. With many paths on an uplink, one of them nearly always has a loss that makes all suspect. Demanding two lost packets for that changed neither figure.

**Without a fault** (`veltora --scale 0.03`, seed 2), the lines' ordinary loss keeps 12% of the bytes under a grant. That costs 2 kbit/s at a branch and 0.25% of the bytes.
A path without a grant costs nothing measurable: one TCP stream through the forwarder had 2.72 to 3.19 Gbit/s before e355c12f, and 2.81 to 3.02 at 737fc0a2, in three alternating runs each.
With a grant, a full packet costs both ends together about 1.5 µs more, or 2.5 µs with parity (`BenchmarkStream`, on a busy machine).

## Each method alone

Simulated, 40 gateways, three tuning seeds, at e0860891 with the choice restricted in a temporary patch. Avoidable time of all flows in %, on lines and on trunks:

| | Light | Heavy | Bursty | Geometric mean | Copies and repair, % of the bytes |
|---|--:|--:|--:|--:|--:|
| No repair | 0.44, 0.39 | 0.23, 0.99 | 1.36, 1.60 | 0.66 | 18.5 |
| Parity, for 2 to 8 packets | 0.24, 0.32 | 0.18, 0.76 | 1.41, 1.73 | 0.54 | 19.3 |
| Copies on the same path | 0.30, 0.32 | 0.14, 0.46 | 1.35, 1.72 | 0.50 | 19.5 |
| Retransmission | 0.06, 0.11 | 0.09, 0.31 | 1.06, 1.43 | 0.25 | 19.4 |
| The choice among them | 0.05, 0.11 | 0.10, 0.20 | 1.05, 1.43 | 0.24 | 19.4 |

Retransmission wins because it is cheap enough to stand by before the loss is certain, and because it also serves flows with a second path. Parity and copies start only once the loss
exceeds the SLA, by which time most flows are about to move. Parity stays for what the suite has little of: latency limits under two round trips, and payments, for which one retransmission is already too late.

Bursts remain. The metric counts an outage's mean loss from the fault's onset, but the first outage may come 20 s later, and nothing can be known before. The rest is outages longer than
the latency limit, calls (whose retransmitted outages never count), and critical flows whose two paths cross the same core link within their dwell time.

## When to grant

The first version waited for a path's own loss, and under heavy loss most of the remaining time lay before the grant. Same seeds and commit:

| Evidence | Geometric mean | Bytes under a grant |
|---|--:|--:|
| Only the path's own loss, and that of its risk groups | 0.37 | 11% |
| Also one lost packet, and the other direction | 0.32 | 16% |
| Also the other paths of a branch's uplink, but not one lost packet | 0.27 | 42% |
| All of them, as built | 0.24 | 43% |

A grant for every path at all times would remove the rest, but a hub would then retain every packet of a healthy day.

## What failed

| Design | What happened | Now |
|---|---|---|
| No repair beside a second path | Over half of the time that remained under light loss was critical flows whose two paths share the lossy link | They keep their retransmissions |
| A line that the estimator blames, at a light load, counts as random loss | The load is relative to the stated capacity. Lines throttled to 300 kbit/s got 9% more bytes into their full buffers | Only rate control's experiment gives that verdict, and a queue ends a grant unless the loss was also seen without one. Under 0.5% |
| The hold time inside the coded packet | A retransmission was held again behind the unrepairable start of an outage, 433 ms in all against a limit of 300 | Each transmission states what is left |
| Holding TCP's acknowledgments | Each lost one stalled the sender for a round trip. The download had 46% to 64% of the line, behind a queue of 150 ms | They pass: 61% to 73% |
| A hold of two rounds instead of four, so that TCP sees a queue's loss | With an earlier start after a slow start, 46% to 64% against 58% to 67%: no gain while acknowledgments were held | Kept, for the bound on the delay |
| A transfer's method chosen for four rounds, of which the hold covers two | At 10% loss TCP still saw 0.4%, and had 27% of the line | Chosen for two, so each is sent twice: 53% |
| A grant every second | About 8 kbit/s more at a branch | Every 3 s without measured loss |
| Markers after a quarter of the slack | They cost more than the retransmissions: 3 to 4 points of overhead | After 60% of it under light loss: 1 point |
| A plan for all 200 policies at each edit | 9% of the simulator's time in `main-job` | Kept unless an SLA changes, and the search ends at the first cheap method |

## The lab's formula

The lab has no single data packets, so a formula judges a repaired flow. Residual loss in %, measured and predicted:

| Real forwarders on loopback, 15% loss one way, 7,000 packets | | The stream's code in virtual time, 60,000 packets | |
|---|--:|---|--:|
| One round | 2.29, 2.29 | One round, 3% | 0.23, 0.26 |
| Two rounds | 0.51, 0.38 | Three rounds, 20% | 1.28, 1.31 |
| Parity for four | 7.46, 7.17 | Outages of 100 ms, 10% | 2.14, 2.39 |
| Copies | 2.20, 2.25 | Parity and retransmission, 15% | 1.36, 1.61 |

The 0.51% is 36 packets against 26, which is two standard deviations. The bytes agree within 3% with real packets, and within 15% in virtual time.
The formula flatters repair where a full buffer loses packets in runs, and where the round trip has grown since the plan was made.

## Not built

Retransmission on a standby, standing copies on a standby for long outages, and Reed-Solomon codes. XOR restores one packet of a group, which suffices up to about 5% loss; beyond that copies cost more bytes than a stronger code would.

## A transfer's window before the verdict

A download kept 61% to 73% of a line with 2% loss (five runs), because TCP saw every loss of the first 3 s. Now a class of any rate gets retransmissions before the verdict while the measured loss is at most 6% (`225c4eae`).
A policer that TCP overruns soon drops more than that, which ends them. Real packets, with both versions running at the same time:

| | Before | After |
|---|--:|--:|
| A download under 2% loss each way, % of the line (`BenchmarkLossyLine`) | 61, 67 | 74, 74 |
| A download through a policer, % of its rate (`BenchmarkPolicedLine`) | 71, 73, 79 | 69, 70, 72 |
| Repair meanwhile, % of the policer's rate | 0.22 to 0.33 | 0.32 to 0.38 |
| Round trips that a call beside it lost, of about 2,000 | 0, 0, 0 | 0, 0, 1 |

In the simulator (40 gateways, three tuning seeds) `hidden-policer` had 0.857% of avoidable time against 0.868%, and `light-line-loss`, `light-trunk-loss` and `heavy-line-loss` did not change.

What remains is the start. A download that begins with the loss leaves slow start at its first lost packet, which precedes any grant, and CUBIC's growth from there takes about 6 s.
Thin classes still retransmit into a policer until the verdict. The table bounds that cost: all repair together is under 0.4% of the policer's rate.

## An inherited verdict

`TestNoRepairWithoutLossOrForCongestion` failed with 0.86% of repair on lines throttled to 300 kbit/s, against its limit of 0.5%, after an unrelated change of timing (`60a327f5`). Three of seeds 1 to 7 exceeded the limit.
The hub had taken the full buffers of some lines for random loss. Paths without one lost packet inherited that verdict, and got parity. The verdict now applies only to a path that has lost a packet itself.

| Simulated, seeds 1 to 7 | Repair, % of the bytes |
|---|---|
| Before | 0.86, 0.23, 0.07, 0.05, 1.08, 0.19, 1.19 |
| **The path's own loss** | 0.05, 0.21, 0.07, 0.10, 0.48, 0.19, 0.10 |
| Not kept: a pause of 2 s after any queue | 0.00, 0.31, 1.81, 0.07, 0.48, 0.50, 0.12 |

Of seeds 8 to 13, two still exceed the limit, with 0.54% and 1.49%. They were not traced.

The gain did not repeat on AMD EPYC cores: three runs had 66% to 73% before the change, and three later ones 65% to 75% with it. So the target of 70% is missed in the median, for the reason above.
