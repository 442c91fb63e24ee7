# Bug 672: the demo could fail on two cores (fixed)

**Found by** a developer (a model), on two virtual AMD EPYC cores at 02e00df. Every run ended as not valid, with over 600,000 packets dropped by the emulator, and both cores about 98% busy.

## Cause

The first guess was that 25 gateways need nearly two cores. They do not: `perf` showed 29% of two cores in the gateways and 13% in the lab over a whole run.
But the cores are full for a second or two when all sites open their first flows, and on a slower machine for longer.

A cluster of up to 40 gateways ran at the lab's own priority. So on a full core the emulator's thread got one gateway's share, 8% or less, and it needs 12% for the steady traffic alone.
Its packets became late, the gateways tested the late paths, and those tests kept the cores full. The overload sustained itself. One core reproduces it every time.

## Options

Real processes, the whole demo, one run each, while other jobs loaded the machine's other cores and its cache.

| Change | Cores | Packets over 20 ms late | Dropped | Result |
|---|--:|--:|--:|---|
| None | 2 | 8,463 of 390,438, under `perf` | 0 | Not valid |
| None, two runs | 1 | 99% | 514,400 and 461,893 | Not valid |
| Gateways at nice 12, one thread each | 1 | 269 of 237,761 | 0 | Passed |
| The same, with first flows spread over half of the warmup | 1 | 3,940 of 233,848 | 0 | Not valid |
| The same | 2 | 0 of 369,429 | 0 | Passed |
| The same, and hubs keep their threads | 2 | 0 of 370,342 | 0 | Passed. A hub takes 3.5% of a core instead of 2.8% |
| **Nice 12 alone (chosen)** | 2 | 0 of 374,138, under `perf` | 0 | Passed |

The gateways of a core now together have the weight of one thread of the lab, wherever there are more than two to a core. That needs no privilege, unlike a higher priority for the emulator.
The limits of a valid run are unchanged. A gateway that waits for a core is still recorded as a disturbance, and its lateness still counts in the figures.
Spreading the first flows gained nothing, and single-threaded hubs would have left their threads untested on small machines.

## Result

On two cores of its own, beside a machine under heavy load, the demo passed ten times of ten with this change, with at most 157 late packets in a run. It passed four of four at `ebc0213b`, four of four at `5ea2e738` and six of six at `281d9166`, with at most 22 late packets in those ten.
A branch takes 1.1% to 1.2% of a core there, without a data plane.

## What remains

Three quarters of the demo's 12,000 packets a second are probes between its ten relays, which measure every tunnel in every tick.
Of the lab's 30% of one core, the emulator takes 13%, and the sampling of `/proc` for stalls and run queues 6% to 7%.

**Test.** `TestGatewaysOfASharedCoreWeighAtMostOneThreadOfTheLab` checks the weights. The demo's result depends on the machine's speed, so no test asserts it.
