# Second paths

A failure cost a call 140 to 300 ms, a second fault within the dwell time up to 30 s, and a 200 ms outage ended before any reaction.
This entry covers the routing core. [Duplication and parity](duplication-and-parity.md) covers the forwarder.

All figures are simulated, on tuning seeds: the suite with 60 gateways and 5 seeds, and built-in scenarios at `--scale 0.05 --seed 2`.
The score's 95% interval is wide (0.12% to 0.30% around 0.27%), so differences of a tenth are noise. One or two of the 90 runs of each
variant violated a promise, so the figures compare designs and are no results.

## When to send copies

| Design | Score, critical | Score, all flows | Metered MB a run | Healthy `veltora`: copies | Its cellular GB a month |
|---|--:|--:|--:|--:|--:|
| None | 0.613% | 0.915% | 26.5 | 0 | 0.5 |
| Only on evidence of trouble (`d2e43bd`) | 0.504% | 0.906% | 28.3 | 0.0% | 0.7 |
| Always on unmetered paths, on evidence on metered ones (`auto`) | 0.256% | 0.818% | 28.7 | 19.6% | 0.7 |
| Always (`always`) | 0.133% | 0.776% | 71.6 | 20.7% | 65 |

Evidence arrives about when a move would have been made anyway, so it gains little. `always` halves the score again, for 90 times the cellular data.

## Steps

| Step | Score | What showed the need |
|---|--:|---|
| First version (`51c8d77`) | 0.268% | |
| Pause only when the first path is clearly clean, and at a random time; add only disjoint paths; keep a silent path after a failover; stay on a covered breach | 0.233% | Copies paused and resumed ten times a second under light loss. Flows added a path on the same uplink because the blame was on the wrong end, and were then bound for 30 s. The four were not measured apart |
| Pause at once when clean | 0.256% | The random delay made healthy `veltora` use 3.6 MB of cellular in a run, against 0.9 MB |
| Keep the cellular path, paused, after returning from it (`5b41756`, removed) | 0.238% | Flows returned to a bursty line and were bound there. `short-outages` went from 0.51% to 0.58% |

With real packets, 7 of 120 second failures cost 1.2 s, because no path had replaced the first that failed. The likely cause: the flow was within its dwell time,
and the idle third tunnel had no recent round trip at the one moment when a change was permitted. It is now tested during the outage.

## What remains

Listing the worst flows of the worst runs showed that most of the remaining time is in breaches longer than 3 s:

- A flow moves for one fault, and a second one hits within the dwell time, at a site with no disjoint pair left.
- A fault in the core or a peering takes every direct path. Flows spend their change on another direct pair before a relay is found.
- A site has one wired line and cellular. The first burst after 10 quiet seconds is lost, because P4 lets nothing remember the previous one.

A new call to a quiet peer often starts on one path, because the idle tunnels have no recent round trip, and adds the second within a second. That starts a dwell time.
Keeping one disjoint tunnel to each peer ready would avoid it, for an estimated 35 kbit/s. It was not tried.

## A suspect second path at the deadline

The regression seed 243 failed over 31 ms late after an unrelated change had shifted its timing. The verdict on the first path came 2.76 s after the failure, just when the second path had missed a probe.
The planner waited for another round trip on it, which took 273 ms. In the last 300 ms of a failover, a suspect second path now suffices if it has answered during the outage. The seed passes; the change was not measured at 3,000 gateways.
