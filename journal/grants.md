# Grants

## The problem

When the busiest trunk of `main-job` fails, demand is 95% to 105% of what remains, over a small trunk with about 10% of the spare capacity and a large one.
Senders drew their target at random and were paced by random delays. The small trunk overflowed in the first 250 ms, before any report could direct
them, and moving sooner made that worse. An earlier experiment had shown that knowing the spare capacities was the missing input.

## The exchange

The first design published one figure for each uplink to all peers. It needs the demand behind each level. A hub can infer that for a dead uplink, but not for
a brownout, whose effect depends on each policy. And while only the first senders have noticed the fault, the level runs to the end, and admits all the
later ones uncounted. So a sender states its demand, and gets its own figure: one uplink, a priority and a share. The request overlaps the test of the alternatives,
which a failover needs anyway, and nothing is sent on a healthy day. The published design was not built.

The price: a standby that copies on suspicion has no time for a request. Its hub would have to send the grant with its own notice of the silence.

New flows and yielding flows do not ask. Grants for yielding flows were built, and were no better (1,242 against 1,152 avoidable flow-seconds, three seeds of a brownout):
a step of the delay made them reserve the small trunk just before the critical flows arrived. Both follow the hub's queue in the probes instead.

## Learning the spare capacity

Simulated: `veltora` at scale 0.03 with 10 peers and `--hub-load 3000`, 14 s after the midwest `mpls` trunk fails. *Reversed* makes the cheapest alternative the large one, and
*flat* has `queue_delay: 0ms`, as a real queue that shows nothing until it is full. Cells are avoidable flow-seconds of seeds 2 and 4. Seed 2 has more demand than capacity.

| Flows leave from 0.7 s | Busy | Reversed | Flat |
|---|--:|--:|--:|
| `ea1317e` (from 1.2 s) | 1,892, 631 | | 3,205, 1,857 |
| The ramp alone: each window doubles until a queue shows (commit `9771151e`) | 1,133, 790 | 949, 770 | |
| **Windows in inverse proportion to the slope of delay against load** | 806, 401 | 764, 407 | 1,745, 1,662 before the latest rise bounded the slope |

| Flows leave at `down` | Busy | Reversed | Flat |
|---|--:|--:|--:|
| Random delays | 616, 564 | 859, 1,536 | 1,655, 648 |
| The ramp alone, first version | 1,455, 1,162 | | 2,314, 2,130 |
| **Slopes** | 592, 208 | 615, 265 | 800, 715 |

The rows were measured as the work went on, so each also has the smaller changes up to then. The ramp alone gives both trunks the same until one has a queue, which is a round (300 ms) too late.
The slope is known sooner: the flows that begin and end in a healthy second show it roughly, and the first moves show it clearly. Only the ratio of the slopes matters much,
so no model of the queue is needed. An earlier attempt (see [herding](herding.md)) extrapolated each headroom, and overstated it.

Coordinated bursts were not built, because they would cost traffic on every healthy day. Nor was a relay's report of its trunk: in these scenarios the hub is that relay.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Dividing the window among the uplinks of one request | A sender whose second alternative had not answered gave the first the window of all | Requests also name the uplinks that are still being measured |
| Slopes on flat queues | Noise decided, and the uplink that had taken more looked better: 3,168 and 2,710 | A slow linear ramp until some queue responds |
| The same, at that first response | The flat history made the full trunk's slope significant and still the smallest: 1,570 | The latest rise bounds the slope: 739 |
| Grants for branches in the hub's region | Flows that needed no trunk were sent across two, which added 5% to the load | They need no grant |
| A grant valid for 0.5 s | It was used after the hub had stopped expecting its load, and had granted the room again | 0.17 s |
| The hub granting the rest of a demand by itself | Unused parts added up, and then moved at once | The sender asks again after each part |
| Granting the fastest alternative at the start of a brownout | Critical flows without copies fill it by themselves. Their p99 rose from 1.2 s to 1.9 s | The others ask for it only after 0.45 s |
| Yielding at one rate, to any queue that the priority tolerates | Two nearly full trunks exchanged their flows | A rate that follows the excess, and a target with under half the queue |

## Results

Simulated, on reporting seeds, one run each, with no violation. The new side also has the single failure deadline, which lets flows leave from 0.7 s, and
[ranked classes](sparing-small-classes.md). It is commit `83cb0c5b`, or `1e222074` for the three small runs of `main-job`.

| | `ea1317e` | With grants |
|---|--:|--:|
| `main-job`, 3,000 gateways, seed 101: avoidable %, all / critical | 0.710 / 0.062 | 0.462 / 0.059 |
| Overload after the busiest trunk fails, ms | 700 | 0 |
| Recovery from it, p50 / p99, ms | 1,402 / 2,116 | 928 / 1,451 |
| `main-job`, scale 0.03, `--hub-load 3000`, seeds 101, 103 and 105: avoidable %, all | 1.54, 0.95, 2.71 | 0.66, 0.64, 1.69 |
| The same, critical | 0.086, 0.052, 0.065 | 0.065, 0.061, 0.065 |
| The same, overload in ms | 2,620, 0, 4,670 | 2,180, 860, 4,880 |
| `herd`, scale 0.03, seed 101: avoidable %, all / critical | 1.86 / 0.020 | 1.31 / 0.028 |
| Its overload in s, and swing in % | 35.4, 12.6 | 33.0, 16.8 |
| `herd-small-flows`, likewise: avoidable % | 10.3 / 0.020 | 4.4 / 0.050 |
| Its overload and swing | 18.9, 3.8 | 9.6, 4.1 |

The small `main-job` has 0.58 of the avoidable time, and misses the target of half. Of the rest, 60% is time on the dead path, mostly the wait before flows may leave. Both
herds, whose demand is about the capacity, miss on swing and on critical time; the latter is latency and loss at the peaks of a queue, and was not traced further.

Ten families of the suite (40 gateways, three tuning seeds, `8ed6e388`) score 0.86 of the saved baseline for all flows and 0.83 for critical ones. Only `cellular-failover` is worse, by 8% and 11%.
A healthy day at scale 0.03, seeds 101 and 103, has no move, and the same control traffic and hub CPU time as with `--disable grants`, within 1%.

With real packets (13 gateways on one busy machine, one run each), the hub's grants moved priority 3 first and the last flow after 1.7 s, against 2.1 s without them. The small trunk
was overloaded for 0.6 s, against 0, and the avoidable time was 130 flow-seconds against 118.

## What stands in the way

- **A round takes 300 to 350 ms:** the grant, the offer, its acknowledgement, the data, and a read of the counters every 100 ms. Three rounds move the whole load, so the last flows leave after
  about 0.9 s. A first window from a better slope, or standby copies that can be undone, would save a round each.
- **Flat queues are still overloaded by one window**, for 0.7 s in seed 4 above. Nothing passive can reveal their capacity.
- **Where demand exceeds the capacity,** rate control holds a trunk at about 100%, which often counts as overloaded.
- **Critical flows need no grant**, and can overload the small trunk by themselves. Without redundancy, a few calls whose only alternative it is then wait up to 2 s, in some seeds of a brownout.
- **With few paths the fit is noisy,** which probably explains the run with real packets.

## Review

An independent, model-made review read the sender, the issuer and the ages, but not the windows, the queue meter or rate control. It found that a lasting refusal held flows on a forbidden or
drained path until they were suspended; they now wait 3 s at most. It also found that the changed fixture of the rate control tests had left one assertion without effect, which now checks the largest sender.

## The tail of critical flows in a brownout

`TestFlowsLeaveDegradedTrunkWithoutHerding` without redundancy missed its 1,500 ms on seed 1 after other changes to routing. Its p99 is the third slowest call, and all three were between the same two branches,
which no grant governs. The small trunk's queue peaked at 15 ms, so this was no overflow; why that pair took 1.7 s to choose was not traced.
One defect did add load there: critical flows raised the small trunk's latency, so senders took the large one for the fastest, and asked for the small one. They now compare without the queue.

| Critical p99 in ms, seeds 1 to 7 | |
|---|---|
| Before | 1,703, 1,216, 1,155, 1,352, 1,076, 1,123, 1,177 |
| Latency without the queue (kept) | 1,458, 1,139, 1,164, 1,328, 1,058, 1,123, 1,192 |
| No uplink left to critical flows at all | 1,241, 1,096, 1,034, 1,336, 1,008, 1,044, 1,227 |

The differences may be chance, and the tail is not fixed. The last row suggests that leaving an uplink to critical flows no longer gains anything, and could be deleted.

With path groups it does gain: deleting it raised the avoidable time of all flows in that test from 1,006 to 1,144 flow-seconds, and the mean critical p99 from 1,090 to 1,173 ms (seeds 1 to 6). It stays.
The tail was [a trunk's loss blamed on an uplink](loss-pooling.md#a-trunks-loss-was-blamed-on-the-hubs-uplink).

## The swing of `herd`

With path groups the swing grew to about 30%. It came long after the fault: the large trunk overflowed by a few percent, over a hundred groups yielded within a second, and the small trunk could not take them.
The rate of yielding now falls with a queue below 100 ms, to 0.3 of its value. Simulated, scale 0.03, `--hub-load 3000`, the first 90 s, seeds 2 and 6:

| | Swing in % | Avoidable % of critical time | Of all |
|---|--:|--:|--:|
| Before | 27.6, 31.2 | 0.0037, 0.079 | 1.61, 1.96 |
| Slower yielding, and the filter of delay spikes | 14.4, 9.0 | 0.0025, 0.006 | 0.80, 1.23 |
| **The same, but only while the path shows no loss** | 22.1, 8.4 | 0.0065, 0.0008 | 1.12, 1.14 |

3,000 gateways decided between the last two. There no trunk overflows, and yielding is how flows with a loose loss limit leave the brownout early. The first 60 s, seed 101, one run each, without a violation:

| | Avoidable % of all time | Recovery of all flows, p99 in ms | Swing in % |
|---|--:|--:|--:|
| Before | 0.261 | 2,092 | 1.3 |
| Slower yielding | 0.300 | 3,183 | 1.3 |
| **Only without loss** | 0.263 | 2,083 | 1.1 |

Yielding at 0.3 of the rate for any queue, alone, took seed 2 from 30.7% to 13.6% and from 1.33% to 0.85%, and changed nothing in seed 4. The overload lasts as long or longer (22 s for 14 s in seed 6), because rate control then holds the large trunk at its capacity.

New flows still follow the hub's queue reports and no grant. In these runs the overflow came from moves, so a request for each placement was not built.

## Admitting what is known to be spare

With [standbys](standby.md), the busiest trunk needed four rounds of about 200 ms. The median flow is among the last interactive ones, so it needed nearly all of those in the first round: a fifth of the lost load.
An even split would have overloaded the small trunk, half of whose room goes to flows between branches, which no grant governs.

The hub already had the answer, and discarded it. At 3,000 gateways the flows of a healthy second move the small trunk's delay by 0.005 ms for each Mbit/s, and the large one's by under 0.001.
Over changes of 400 ms, with an assumed noise of 0.05 ms, the first slope was about two standard errors, so the first round was blind. Over 1 s, with less assumed noise, it is four to ten.

Simulated: `veltora` with 3,000 gateways, seed 2, the 3 s after the midwest `mpls` trunk fails.

| | Recovery p50 / p99, ms | Priorities 2 and 3, p99 | Overload, ms | Avoidable flow-seconds |
|---|--:|--:|--:|--:|
| Before | 256 / 671 | 271 | 0 | 3,309 |
| Changes over 1 s, a window of the load that adds 1 ms, and tripling in each round | 54 / 3,000 | 132 | 550 | 2,776 |
| **The same without tripling, and divided by the squares of the slopes** (`5039894f`) | 54 / 474 | 126 | 0 | 1,902 |

The second row gave the small trunk a second window before its queue showed the first, whose feedback takes 250 to 300 ms at that size. It was not committed.
The 1 ms suits a queue that grows like the lab's. A queue that shows nothing until it is full has no significant slope, and keeps the small windows. Beside one that has, it may get a quarter of the hub's load, but only of interactive flows.
At 100 gateways the slopes of a healthy second are noise, and the bound shrinks the window with them.

Two smaller faults showed on the way. A group that moves to its standby counts twice for a tick, which the ramp took for room. And a request that crossed the hub's notice took a window for flows that already had copies (`763731e3`).

Repair reserved its load as copies do, which named the lossy uplink as an alternative and gave it most of the window for the flows that were leaving it (`09142232`). Without that, the first 12 s of `herd`
at scale 0.03 had 1.43%, 1.39% and 1.92% of avoidable time, against 1.88%, 1.32% and 2.31% (seeds 2, 4 and 6).

**New flows.** Where capacity is short, most avoidable time came seconds after the failover: both queues had grown alike, so new flows took the lower cost, and overflowed the small trunk. The report now adds
what 4% more load would cause (`86a3e388`). At scale 0.03 with `--hub-load 3000`, in the 13 s after the fault:

| Seeds 2 to 12 | Avoidable flow-seconds | Overload, s |
|---|---|--:|
| Before | 980, 124, 1,287, 276, 115, 255 | 16.8 |
| After | 870, 79, 799, 169, 80, 292 | 13.6 |

On whole runs of `main-job` at that scale it gained on seeds 2 and 4, and lost on seed 6, whose demand exceeds the capacity (0.51% to 1.29%).
Withdrawing copies from a growing queue was not built: the flows follow their copies within 100 to 200 ms, before the queue shows.

**Results** on reporting seeds, simulated, one run each, without a violation. They include the other changes to routing up to `86a3e388`; at full size, seed 101 lacks that commit itself, and seed 105 is of `ba0c5997`.

| | `ea1317e` | Before | After | Target |
|---|--:|--:|--:|--:|
| `main-job`, 3,000 gateways, seeds 101, 103 and 105: the busiest trunk's recovery, p50 | 1,402 to 1,416 | 256 | 54, 54, 53 | 150 |
| Its p99 | 2,114 to 2,120 | 640 to 769 | 476, 421, 473 | 600 |
| Its p99 for priorities 2 and 3 | | 308 to 404 | 130, 133, 243 | 300 |
| Overload, ms | 460 to 700 | 0 to 190 | 0, 0, 150 | 500 |
| Avoidable time of all flows, % | 0.71 | 0.122 to 0.135 | 0.071, 0.071, 0.081 | 0.12 |
| Of [critical flows](site-change.md) | 0.06 | 0.043 | **0.037, 0.039, 0.039** | 0.02 |
| Scale 0.03, `--hub-load 3000`, seeds 101, 103 and 105: all flows | 1.54, 0.95, 2.71 | 0.99, 0.14, 1.14 | 0.11, 0.11, 1.22 | Half of `ea1317e` |
| Critical flows | 0.086, 0.052, 0.065 | 0.096, 0.039, 0.078 | 0.037, 0.042, 0.042 | No more |
| `herd`, likewise: overload, s | 35 on seed 101 | 45, 9, 28 | 24, 3, 15 | No more |
| Its swing, % | 12.6 on seed 101 | | **19.4**, 11.5, 11.5 | No more |

The model behind `--hub-load` changed between the last two columns, so its rows are not exactly comparable. The rows of `herd` are of `b5d69b77`.
