# Late hosts and late counters during a failover

## Problem

With 3,000 real processes, `main-job` recovered from its trunk failures in 117 and 262 ms at the median, where the simulator takes 53. The p99 was 6.5 s, the other trunks were overloaded for 840 ms,
and rate limits caused 55% of the avoidable time. The guess was that rate control took late packets for a queue.

That guess was wrong: the lab draws the delays of data packets from the link model, so no late host reaches rate control. The limits answered a real overload, which the hub's [grants](grants.md) had allowed.
Valid runs of 162 processes on an idle machine had it too, with a p99 of 6 to 8 s in all six.

## Method

A throwaway patch gave the simulator what real runs have. Each gateway read its counters as of a report every 100 ms that took 30 ms, as through the Flow API.
Optionally, the control packets of `dc-midwest` had an exponential extra delay with a mean of 8 ms from the failure on. The scenario is `veltora` with a failure of the trunk `midwest/mpls`.

At `--scale 0.05`, seed 102, the reports alone reproduce the real run:

| | Overload, ms | Recovery p50 / p99, ms | Avoidable | Flow-seconds under rate limits |
|---|--:|---|--:|--:|
| Simulated, counters read directly | 330 | 251 / 674 | 0.49% | 0 |
| Simulated, reported counters | 1,820 | 351 / 5,510 | 2.42% | 571 |
| Real processes, on a busy machine | 1,204 | 445 / 4,264 | 1.93% | 364 |

## A late hub read as a queue on every trunk

Grants also follow the growth of the probes' round trips. A late hub lengthens all of them, so it granted nothing, and the flows moved together at their deadline.
A hub now subtracts the growth that all of its uplinks and trunks share (`060b8b03`). `--scale 0.1`, reported counters and late control packets:

| Seed | Recovery p99, ms: before, after | Avoidable, %: before, after |
|--:|---|---|
| 2 | 4,000, 858 | 3.01, 0.97 |
| 4 | 2,195, 684 | 1.20, 1.04 |
| 6 | 2,262, 577 | 2.21, 1.17 |

With it, the ordinary simulation of `main-job` at 3,000 gateways (seed 101) has medians of 54 and 53 ms, 0.071% of avoidable time and no violation.
A hub without peers in its own region cannot tell three full trunks from its own delay. The data packets still show their inbound queues.

## The ramp took load that no reading showed yet for load that fits

It paired each queue with the load of 150 ms before, however old the counters were, and saw no queue at all between two reports. It now holds the latest reading, and goes back further by a share of that reading's age.
Means over even seeds, with reported counters:

| Share of the age | `--scale 0.05`, 10 seeds: avoidable | Rate limits, flow-seconds | `--scale 0.15`, 5 seeds: avoidable | Rate limits |
|---|--:|--:|--:|--:|
| Before | 1.51% | 339 | 0.54% | 156 |
| Half (`60a327f5`) | 1.00% | 130 | 0.51% | 29 |
| All (`65f31a6a`) | 1.10% | 148 | 0.60% | 11 |

The allowance slows the later rounds of admission, so at the larger scale two of five seeds are worse with it. The full allowance was first reverted on the evidence of three runs, which the further seeds did not bear out.
The simulations of these variants at 3,000 gateways timed out.

## With 3,000 real processes

`main-job`, seed 101, on one set of 80 machines, in the order of the table. Only the first run was valid, and the machines grew later after it, so the others are upper bounds and not conclusive.

| Build | Avoidable, % | Busiest trunk: recovery p50 / p99, ms | Overload, ms |
|---|--:|---|--:|
| `93f540f6`, which allows for half of the age | 0.415 | 248 / 6,875 | 1,757 |
| Without that allowance | 1.26 | 1,319 / 8,396 | 752 |
| With it | 0.397 | 402 / 2,206 | 619 |
| Without it | 0.99 | 601 / 8,369 | 1,215 |
| With it, and hubs report every 40 ms (`37cd6169`) | 0.312 | 380 / 1,948 | 303 |
| Without it | 2.89 | 3,862 / 12,000 | 655 |

So the allowance stays. Earlier, on 90 other machines, a run without it had 0.30% and 364 / 2,026 ms, so single runs differ as much as the builds do.
The shorter interval also cut the first trunk's median from 102 to 83 ms, but the busiest hub used 139% of a core instead of 102% to 130%. One run is too little for that cost, so it was reverted. It is the next thing to measure.

## What stands in the way

- A hub learns of a silence from the next report, which adds 50 ms on average, and the report's transit. In the trace of one simulation the suspicion came 88 ms after the last packet instead of 30. So with an external data plane the median cannot reach 80 ms.
  The reports already take 5% of the CPU time of a hub and about a tenth of that of a branch, so their interval stays. The built-in forwarder is read directly.
- A trunk is still overloaded for 0.6 to 1.8 s in real runs, and for about a second in most simulations of 160 gateways with reported counters. The rate limits that follow set the p99.
- The simulator has no option for reported counters, so no scenario in the tests covers them. Unit tests cover the ramp and the estimator alone.
