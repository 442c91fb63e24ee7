# Seeing light loss

## The problem

A critical path has 64 samples per direction in its window. One loss is 1.6%, three times the payment limit, and 2%
true loss shows no loss at all in a quarter of the windows. Healthy paths lose 0.1%, and under 1% of flows may ever move.

## Options

Simulated, 608 gateways, seed 1, `brownout`:

| Variant | Avoidable critical time | p99 at 10% loss | p99 at 2% loss |
|---|---|---|---|
| Own samples, probed faster when in doubt | 1.074% | 5,525 ms | 22,000 ms (the fault's end) |
| Pools, reported with the next scheduled probe | 0.194% | 1,113 ms | 3,417 ms |
| Pools, reported at once (chosen) | 0.174% | 646 ms | 2,739 ms |

Relays probe each other every 50 ms. That costs branches nothing, and gives each trunk several hundred samples a
second however few branches there are.

## Attribution

Dropping a pool's worst member was the first idea. With two bad regions at once, every other region would still blame
its own trunk. Instead each member's losses are capped near the common rate, repeatedly, which removes any minority.

## What failed

- **Counting a gap after 20 ms.** The end of a 100 ms spike reorders packets, and the pools took that for loss: 3,019
  moves in `latency-spikes`. Gaps now wait 115 ms, which adds about 100 ms to loss detection.
- **Counting every missing probe.** A NAT rebind lost a check's whole burst, which looked like heavy loss, and flows
  left a good cellular path for a relay on another continent. A run of losses now counts once.
- **Trusting a few clean samples.** With all carriers degraded, flows moved to unmeasured relayed paths and were bound
  there for 30 s (`cost_ratio` 1.36). Requiring 16 samples and applying both ends' pools to them gave 1.04.
- **One confidence level for latency.** Under 25 ms of jitter, payment's mean is 100 ms against a limit of 80, with a
  deviation of 35. Proving that took up to 3.6 s (p99 1.7 to 2.3 s; 457 gateways, three seeds). A more sensitive jitter
  test changed nothing. Using the plain mean once the path has clearly changed gave p99 1.3 to 1.4 s.

## A trunk's loss was blamed on the hub's uplink

In the herding test without redundancy, the slowest calls ran between two branches and needed 0.9 s to see 5% loss in their own samples. The first guess was
that the window's clean samples diluted the loss. A trace showed otherwise: the relay in their region knew of the loss after 0.3 s, but reported it as its uplink's,
which says nothing about a path between branches. Each of its threads tested the uplink against its own peers alone, a thread without peers in the region could never
clear it, and the worst estimate won. Now the threads add up their counts for that test, and a branch behind the trunk is told at once when the blame moves to it.

| Simulated, 162 gateways, seeds 1 to 12 | Critical p99 in ms: mean, worst | p50: mean |
|---|--:|--:|
| Before | 1,140, 1,399 | 525 |
| With the counts of all threads | 1,030, 1,164 | 577 |

The median is slower, because an alternative to a blamed trunk is cleared by the samples of one route, and not by those of a whole uplink.

An independent, model-made review noted two limits. Each thread leaves out its own worst route, which favors clearing an uplink that does lose packets. And a site sends the correction at once only for its first lossy trunk.
