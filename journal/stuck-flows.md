# Flows that stayed on a bad path, or left a good one

Trials with real packets found five kinds. Build A has the changes; `internal/gateway/selection_test.go` has tests that fail at `a5dadaf`.

| Symptom | Cause | Change |
|---|---|---|
| A call stays on 218 ms beside a relay of 89 ms | A relay hid its metered legs while any unmetered one was alive | Later rounds of a search ask for them |
| A flow without an SLA stays on 15% loss | Only a breach started a search or faster probes, and no flow drifted to cellular | Its cost function does |
| Backups stay on a narrow line | Greedy flows never moved | The fastest flow of a full path takes spare capacity |
| A call loses 1.5 s at a second failure | It had dropped its dead first path, so it needed a new verdict | That path stays paused, and its failure permits the change |
| Flows alternate between equal paths | Chance loss passed the test for a breach | Later samples must exceed the limit too |

## Each change alone

Simulated suite, 60 gateways, 6 tuning seeds, free CPU. Each row switches one change off. Differences under 5% are noise.

| Without | Critical | All | Metered MB | Kept |
|---|--:|--:|--:|---|
| Nothing | 0.201% | 0.684% | 29.5 | |
| All of them | 0.242% | 0.658% | 30.2 | |
| The paused failed path | 0.220% | 0.672% | 28.6 | Yes |
| The second test of a breach | 0.212% | 0.676% | 30.6 | Yes |
| A new peer's first flows wait for a disjoint tunnel (106 runs, against 0.194%) | 0.207% | 0.655% | 27.8 | Yes |
| The first three changes of the table above | 0.204% | 0.688% | 29.3 | Yes |
| Searching while on a metered path | 0.192% | 0.676% | 29.7 | Yes: a flow that needs a relay could never leave cellular otherwise |
| Faster drift for small flows | 0.194% | 0.690% | 30.1 | No: removed by build B |
| Keeping a path in breach as a paused second path | 0.200% | 0.685% | 30.0 | No |
| Not replacing an active second path on a review | 0.224% | 0.690% | 29.5 | Not in that commit |

Four loss families at 40 gateways had said the opposite of the last row (0.44% without it, 0.53% with it and the row above), so 24 runs decide nothing.

`equal-paths`, moves per flow-hour in 40 flow-hours:

| | `a5dadaf` | Build C |
|---|--:|--:|
| Seed 1 | 1.4 | 0.27 |
| Seed 3 | 1.3 | 0.56 |
| Seed 1 without redundancy | 4.9 | 1.4 |

In `carrier-outage` at 3% of its size, none of 431 flows was on cellular 60 s after the repair. `herd` at that size puts almost none there.

With real packets in network namespaces, one run each: one upload reaches 17.4 Mbit/s on the 20 Mbit/s line, and four downloads 26.2 of 30 Mbit/s,
against 9 before. All four calls to the slow branch meet their SLA from 2.4 to 4.2 s after their first packet, which includes a cold placement of 1.7 s.

Builds A to C are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
