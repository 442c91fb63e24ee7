# Phases, and the fair rate of transfers

## Problem

The table of [where the time goes](where-the-time-goes.md) came from a script that knew one scenario, needed root and `perf`, and worked on one machine.
So the runs on many machines, whose tails matter most, had no split of their time. And goodput alone cannot tell a full line from a badly used pair of lines.

## Phases

The report computes them from the history, for any event. On `main-job` at `ea1317e` (simulated, 3,000 gateways, seed 102), "other flows moved" is 1526 / 2002 / 2132 ms after the first fault,
where the script gave 1481 / 1988 / 2130 for seed 101.

| Choice | Alternative | Why |
|---|---|---|
| "First flow moved" stands for detection | The gateways' `path_down` log lines, as the script read | Those are a gateway's opinion of itself, and a simulation has none |
| Limits use the links' true mean delays | The shortest delay seen on each tunnel | Jitter made that optimistic |
| The split comes from `/proc`: CPU time, kernel time, run queue, and whether a thread is in state D | `perf` stacks and ext4 tracepoints | It needs no privilege and travels with each host's history. The price: kernel time stands for sending, and the disk's share is sampled ten times a second at most |
| The tail is explained by traits that are more common in it than overall | Counts in the tail alone, as the script printed | "All 50 had a second path" explained nothing, because nearly all critical flows have one |

A wrong guess: plain system calls would make the sampling cheaper than package `procfs` had been. With a second file for each thread it went from 3.8% of a core to 5.0% for 25 gateways.
That file is now read only for a thread that has run.

## The fair rate of transfers

| Denominator of `elastic_goodput_ratio` | Verdict |
|---|---|
| The fair share on the paths that the gateways chose | Not built: it shows rate limits, but not two transfers that crowd one line beside an empty one |
| A multi-commodity flow optimum | Not built: it splits a transfer over paths, which no flow can do, and needs a solver |
| A greedy placement on one path each, then the link model's own division of the bottlenecks | Chosen. It is feasible, so a ratio below 1 is a real loss. It need not be optimal, so a ratio can exceed 1 |

The reference leaves the other flows where the gateways put them. It draws its own capacity variations, because the history does not record them.

## Review

An independent, model-made review found the link model and avoidable time unchanged, and three faults, all fixed:

- "Critical flows moved" counted flows whose second path carried every packet. After the busiest trunk failed it showed 1,581 gateways at 1.2 s, although no critical flow left its SLA.
  That pointed at a wait which costs nothing. Such flows are now left out, so this row and those that include it are not comparable with the script's.
- A ratio of 0 also meant "no transfers", so the suite's mean dropped the worst case. That is now `null`.
- The limit, which is the last one's, stood beside the median without saying so.

It also noted that a bad placement of the other flows lowers the ratio's denominator too, so the ratio does not judge those flows.
