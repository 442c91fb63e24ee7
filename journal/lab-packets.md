# Checking the lab's model against real packets

**Problem.** No lab run had a forwarder, TCP or a queue of packets, so nothing showed whether the fluid model's
figures hold for the system that ships. A stress test with a few real sites had already found faults that no scenario did.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where delay, loss and queues happen | In the lab's process, with package `underlay` | `netem` and `tbf`: some kernels lack them, and shared trunks, NAT and every link parameter would be written twice |
| How packets leave a namespace | The emulator's way: a UDP port on each namespace's loopback. It gives batches, kernel timestamps and drop counts, and keeps the address plan | A TUN or veth for each uplink: real interfaces, but one system call a packet and a second address plan. Not built. The forwarder's own tests cover interfaces |
| Who opens a flow | The Flow API, with the real 5-tuple | The forwarder, from the first packet: filler policies have no `match`, so no packet selects them |
| What judges the SLA | The queues' measured delay and drops, through the same ground truth as in other modes | The endpoints' counts: at 50 packets a second, one loss is 2%. They are reported beside what the ground truth predicts, which checks both |
| TCP's rate limit | `SO_MAX_PACING_RATE` | Timed writes: a timer for each flow in the process that must stay on time |

The check of the endpoints holds. In the first four runs below, measured and predicted loss of all UDP flows were 0.040% and 0.041%, 0.061% and 0.055%,
0.034% and 0.034%, and 0.082% and 0.081%. The median round trip was 1.0 to 2.7 ms above its prediction.

At 49 sites `veltora` has about 90,000 packets/s, and the whole run takes 10 of 32 virtual AMD EPYC cores: 3.3 for the lab, most of it in `sendmmsg`.
The queues and the link model take 1.3 µs a packet (`BenchmarkLinks`).

Two wrong results came from the lab itself. Flows open on a 10 ms tick, so their packets were synchronized until each stream got a random phase.
And a packet that follows a flow's end makes the forwarder open a flow with the same tuple, whose bindings the checker took for moves within the dwell time.

## Comparison

Scale 0.013 (49 sites), seed 1, the release's selector. *Packets* is one run of real processes. *Model* is the simulator with
`--data-plane model`; a range is over five runs with `--window` from 0.5 to 3 ms, which changes only the order of events.
The last three rows have 10 s of warmup and the new model of TCP. Other jobs loaded the machine, and the runs that the lab declared invalid for lag are not in the table.

| Scenario | Avoidable critical time: packets | Model | All flows: packets | Model | Moves: packets, model | Branch control kbit/s: packets, model |
|---|---|---|---|---|---|---|
| `uplink-failure` | 0.032% | 0.025% | 0.052% | 0.044% | 157, 155 | 274, 271 |
| `light-loss` | 0.68% | 0.54% | 0.47% | 0.48% | 210, 124 | 288, 275 |
| `brownout` | 0.18% | 0.20% | 0.17% | 0.17% | 386, 360 | 286, 279 |
| `lossy-uplink` | 0.13% | 0.12% to 0.58% | 0.25% | 0.26% to 0.51% | 390, 408 | 279, 279 |
| `process-faults` | 0.34% | 0.18% | 0.77% | 0.17% | 372, 267 | 295, 288 |
| `herd`, its event shortened to 60 s of 80 | 7.2% | 5.5% to 6.2% | 13.9% | 6.8% to 10.6% | 1,130, 1,089 | 316, 318 |
| `veltora` with payments, voice and 8 Mbit/s TCP backups to one hub | 0.72% | 0.40% to 1.2% | 1.4% | 0.35% to 1.1% | 110, 139 | 307, 305 |

Median recovery times of critical flows agree within 1.5 times in 11 of the first four scenarios' 13 events, and within 2 times in all. The first comparison of `lossy-uplink`
differed by 3.5 times. That was chance: at this size, a few flows that the dwell time holds on a lossy line decide the figure.

The time waiting for a decision is about 4 to 20 times longer with packets, and at most 0.01% of flow-seconds. The simulator's API has no delay, and a real one takes 0.6 ms.

### TCP: the model's loss was wrong

Sixteen sites with one uplink each, a round trip of 28 ms, voice, and TCP flows in both directions, for 30 s. The model held every bottleneck at
exactly 1% loss, which is just within voice's limit. Real loss depends on the window that each flow has:

| Uplink, buffer | TCP flows | Loss: packets | Old model | New model | Median queue delay, ms: packets, model |
|---|---|---|---|---|---|
| 10 Mbit/s, policer | 1 | 0.9% | 1% | 0.3% | 0, 0 |
| 10 Mbit/s, policer | 3 | 2.4% | 1% | 2.4% | 0, 0 |
| 10 Mbit/s, policer | 25 | 16% | 1% | 15% | 0, 0 |
| 10 Mbit/s, 20 ms | 3 | 1.0% | 1% | 0.85% | 10, 30 |
| 10 Mbit/s, 20 ms | 17 | 6.6% | 1% | 11% | 17, 30 |
| 40 Mbit/s, 20 ms | 4 | 0.16% | 1% | 0.3% | 7, 30 |
| 10 Mbit/s, 100 ms | 3 | 0.31% | 1% | 0.3% | 58, 110 |
| 10 Mbit/s, 100 ms | 21 | 4.5% | 1% | 4.4% | 66, 110 |
| 40 Mbit/s, 100 ms | 3 | 0.10% | 1% | 0.3% | 53, 110 |
| 10 Mbit/s, 1.5 s | 16 | 3.8% | 1% | 0.3% | 1,062, 1,510 |
| 40 Mbit/s, 1.5 s | 3 | 0% | 1% | 0.3% | 1,047, 1,510 |

| Avoidable seconds | Packets | Old model | New model |
|---|---|---|---|
| Critical, for loss | 665 | 0.2 | 480 |
| All flows, for loss | 2,684 | 0.2 | 2,352 |
| Critical, for latency | 309 | 494 | 464 |

The model now inverts the square-root law of TCP's window (`computeElasticLoss`). Its two constants, the window at which timeouts take over and
the least loss, were chosen on these same measurements. It still differs in three ways:

- Real loss comes in bursts, at the top of CUBIC's sawtooth. With 1.5 s buffers those bursts lose 4%, and the model shows none of that.
  In the last scenario above the totals agree, but not the causes: critical flows lost 71 s to loss and 35 s to latency, against at most 0.3 s and 60 to 182 s in the model.
- A real queue is about half to two thirds full. The model keeps it full, as the scenario format says, so it overstates delay, by up to 4 times on a short buffer.
- The model fills a 1.5 s buffer at once in both directions. The round trip then exceeds the 2.5 s of a path's proof, and new flows wait: 269 s of critical time, against none with packets.

### Herds: `queue_delay` is a warning that real queues do not give

The herd's packet run lies above all five model runs. The formula of `queue_delay` adds 1 ms at 55% load and 4.5 ms at 90%, and the selector spreads
flows on that signal, even before the event. A queue of paced packets adds almost nothing until it is overloaded. Before the event, the three trunks
of the region carried 72, 7 and 1 Mbit/s with packets, and 56, 15 and 8 in the model. With `queue_delay: 0.1ms` the model carried 71, 8 and 0, and four runs gave
9% to 13% for all flows, where five with the default had given 3% to 8%. (These are from an earlier commit than the table, with a packet run in which 0.64% of the packets were late.)

Real traffic is burstier than paced UDP, so the truth lies between the two, and the format's default stays. A selector must not depend on that signal.

### Restarts: the forwarder behaves differently

`process-faults` differs by 4.5 times for all flows. Killing the same leader in the simulator did not change that. The cause is the restart of the busiest hub: 60 to 140 ms after
its packets arrive again, a quarter of the sites move their flows off the healthy private path as `path_failed`, and overload a broadband trunk for 6 s. With that one event alone,
three packet runs had 45 to 75 such moves, two process runs of the model had 0 and 3, and the simulator had none. Only the path that carries data is affected, so data
that was sent during the outage probably counts as loss afterwards. That is a fault of the gateway, and the model was not changed to imitate it.

## The endpoints judge too

Judging by the links alone was wrong once gateways had queues and rate limits of their own: one report showed 99.85% goodput while applications lost 10.5% of their packets.

| Time out of SLA from | Result |
|---|---|
| The links alone | Misses all that a gateway drops or delays |
| The endpoints alone, by the second | Not built. A line that loses 0.05% would break a limit of 0.5% in 5% of its seconds, a 1.4% loss would be missed in half of one direction's, and every recovery would take a whole second |
| Both (chosen) | The endpoints add the seconds whose loss neither chance nor a known breach explains |

The size of a run counted only the flows' packets, and always had 50 sites. `light-loss` with 26 sites carried 44,000 packets/s on 5.0 cores' time, the lab included,
so 4,000 packets per core, with copies and 400 control packets for each site, is under half of a machine. That run also showed why slack matters:
when other jobs stalled the lab for 2 s, the packet rate rose from 41,000 to 65,000, as the gateways probed the delay.

Sizing alone did not help: on machines with 8 cores, 21 of 36 runs of 30 sites were invalid at 12,000 to 25,000 packets/s, with the gateways using under half of the cores.
The lab had one worker for every six cores, so one thread carried all packets. It now has one for every two. On 8 cores of a busy machine, alternately,
`light-line-loss` had 164,251 and 147 late packets of 1.5 million before, and 22 and 0 after.

The predicted loss of critical packets was at first 4 to 5 times the measured one in `light-line-loss`, also within the same run (0.047% against 0.012%).
The SLA's rule lets a link that both copies cross lose both, and real packets are lost one by one. The prediction now draws them independently; the SLA keeps its rule.

### Eight families

Real packets, 30 gateways (the suite's least), seeds 1, 3 and 5, `--transactions 2`, on shared virtual machines with 8 cores. 51 of 72 runs were valid, and 7 of 8 of `light-loss` on 6 or 8 cores.
The invalid ones gathered on a few machines, and runs of 15,000 packets/s failed where one of 35,000 passed, so the machines' own load is the likely cause.
Each cell lists the seeds whose run with the defaults was valid. `flapping` had none; on another machine, at build A, its seed 1 lost 1.07% (1.38% simulated) with a goodput of 99.1% (98.9%).

| Family | Critical loss (%): real | Simulated | Goodput (%): real | Simulated |
|---|---|---|---|---|
| `hard-failure` | 0.072, 0.080 | 0.067, 0.092 | 99.7, 98.9 | 99.7, 99.0 |
| `second-fault` | 0.285, 0.049, 0.027 | 0.276, 0.071, 0.031 | 99.2, 99.8, 99.4 | 99.2, 99.8, 99.4 |
| `light-line-loss` | 0.015, 0.008, 0.053 | 0.016, 0.006, 0.035 | 99.8, 99.8, 99.8 | 99.9, 99.8, 99.8 |
| `heavy-line-loss` | 0.012, 0.014 | 0.013, 0.025 | 99.9, 99.9 | 99.9, 99.9 |
| `heavy-trunk-loss` | 0.018, 0.181, 0.003 | 0.025, 0.149, 0.005 | 99.6, 99.5, 99.8 | 99.5, 99.8, 99.9 |
| `excess-demand` | 0.162 | 0.079 | 76.6 | 73.2 |
| `bufferbloat` | 0.000, 0.014, 0.000 | 0.067, 0.013, 0.011 | 21.3, 20.0, 23.8 | 30.6, 32.7, 27.3 |

The simulator misses `bufferbloat`. It has no scheduler in the forwarder, so calls suffer more, and its TCP sends no acknowledgements, so a full upstream does not slow a download.

In a later run (seed 2: 17.0% real, 25.0% simulated), downloads filled the symmetric lines, but reached about 10 to 17 Mbit/s on lines with 28 down and 3 up.
A lab flow sends both ways on one connection, so its acknowledgements wait behind its own upload. The model still lacks that.

One invalid run also reported a violation of P4 that had not happened. After a stall, several delivery periods began at one instant, and the checker read only the last of them.

## An open question

In one early run, an owner closed an established flow before its planned end, a second after the destination's gateway had restarted. The likely cause is that the
server kept sending, the restarted forwarder opened the reverse tuple as its own flow, and the owner yielded to the lower site ID. The history does not record why a
flow was closed, and ten more runs with such restarts did not repeat it. The modelled data plane never opens a flow, so it cannot show this.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
