# One scenario on many machines

**Problem.** Gateways on different machines must see one emulated network, with shared queues, and produce one history.

**Design.** The sender's host draws loss and delay, and the receiver's holds the packet until it is due, so real
transit time hides inside emulated delay. Frames use TCP, because a real loss would otherwise look like an emulated one.
Host 0 integrates all queues; loads reach it through a tree, and only changed link states come back. Queues owned by many
hosts were not built: all 24,000 links take under 4% of a core on one (`BenchmarkSampleInterval`), and the ground
truth is then recorded in one place.

## Steps

`dark-datacenter`, real processes, virtual machines with 8 cores and a 2 ms round trip through a userspace tunnel. Each
row is one run. CPU steal varied from 0 to 30%, and the gateway changed between rows too, so only large differences
mean anything, and no row isolates one change.

| Change | Gateways, hosts | Late packets | Highest lag | Result |
|---|---|---|---|---|
| One write per host whenever packets were queued | 1,506, 14 | | 5 s | invalid |
| One write per host every 4 ms; ramp; fewer branches beside a hub | 1,506, 10 | 0.07% | 86 ms | invalid: a flow event 1.35 s late |
| 2 ms tick; hubs at normal priority | 3,000, 14 | 54% | 77 s | invalid: one host's backlog grew until it was declared lost |
| The same again | 3,000, 14 | 20% | 9.7 s | invalid |
| `SCHED_IDLE`; backlog dropped after 250 ms | 3,000, 14 | 0.8% | 253 ms | invalid: hubs saturated after the fault |
| Hubs select their own `GOMAXPROCS` | 3,000, 14 | 6.0% | 571 ms | invalid: hubs saturated from the cold start |
| Gateways back off from a stalled peer; shards hashed by both addresses | 3,000, 14 | 12.6% | 627 ms | invalid: one host saturated |
| The same, with 2 shards a host, no ramp and no `SCHED_IDLE` | 1,506, 14 | 28% | 904 ms | invalid: one host saturated |
| 4 shards a host; ramp and `SCHED_IDLE` from 8 gateways a core | 1,506, 14 | 0.02% | under 250 ms | **valid** |
| The same | 3,000, 14 | 9.8% | 534 ms | invalid |
| 6 shards a host | 3,000, 14 | 3.3% | 498 ms | invalid: overload in warmup, which now ended by itself |
| The Flow API merges unsent events into one response | 3,000, 14 | 1.1% | 259 ms | invalid: the latest flow event fell from 18 s to 6.4 s |

With the last build, `split` had 2.1% late packets and `herd` 0.24% with 209 drops; both were invalid. `herd` still had
33,081 dwell violations, although only one episode of lag reached 250 ms. Their cause, and that of the remaining late flow
events, is not established. Gateways logged stalls of up to 1.6 s in an earlier run, so `SCHED_IDLE` may contribute.

## What limits it

The steady state of 3,000 gateways leaves a quarter to a half of each host idle. But one late host attracts the checks of
the other thirteen: it was offered three times its steady packet rate or more, and stayed late. The same loop existed in
the product. A hub that stalled once went from 25,000 to over 150,000 packets/s and caused 65,000 false failovers. The
simulator could not show that, because its gateways take no time to run. Gateways now back off from a peer that has stalled.

Not tried: 3,000 gateways on 28 hosts, which has the density of the valid run, and assigning sites by region, which
would keep most branch packets on one host but concentrate a regional fault on it.

## Weights of hubs

All hubs had one weight, but a data center carries five times the packets of a regional relay. The table applies both
assignments to the byte counts of one real run of 908 gateways, and gives each host's traffic relative to the mean.
It was not run on separate machines.

| Weight per site of the topology | Data centers' hosts, of 14 | The busiest other host |
|---|---|---|
| 2 for every hub | 1.06 to 1.34 | 1.01 |
| 5 for a site of a service, 1 for other hubs | 0.76 to 1.03 | 1.15 |

Among 33 hosts, the busiest data center has a host to itself and still has 1.53 times the mean (before: 1.82).

With these weights and the [CPU layout](emulator.md#cpus-at-1500-gateways), two hosts on loopback, with 7 cores each and 519
gateways in all, lost a data center in a valid run: 0.04% of packets were late.

**Reverted:** writing each batch 1 ms after the emulator's tick, so that it would carry that tick's packets. With three
hosts on loopback, the mean lag rose from 0.33 to 0.42 ms to 1.1 to 1.5 ms (three alternating runs each). The cause is not established.

## 3,000 processes on 256 cores

**Why `cost_ratio` was 1.4 to 1.6.** A packet waited for the sender's tick, a 4 ms batch, the tunnel and the receiver's
tick. That exceeds the modelled delay of both the private and the broadband path to a nearby data center, so gateways
measured them alike while the report judged them by the model. Frames now leave by deadline. With 26 gateways on two
loopback hosts, `payment` went from 1.57 to 1.05 and all flows from 1.20 to 1.13 (one run each, with the first four
changes below). Late hosts bring it back: `payment` had 1.06 and 1.44 in invalid runs of 3,000 with mean lags of 0.6 and
1.4 ms. Part is the product's: the simulator gives 1.30 for all flows in the 20 s around an uplink failure at 3,000.

| Change | Evidence |
|---|---|
| Write by deadline, triggered by the shards | Above |
| Group branches by region | About 27,000 TCP segments/s per branch host against 42,000, the tunnel's own included; both runs overloaded |
| Queue link states for the data plane's next step | They blocked the connection from host 0 during a hub's step. Not measured alone |
| Accumulate link qualities in place | Struct copies were about 45% of `Transmit` in a profile. Not measured alone |
| One connection per pair of hosts; wait for all of the slack instead of half | About 12,000 segments/s, against 20,000 at a similar load |
| Keep each host's cost, not its count, when grouping | Equal counts left one host overloaded twice in a run |
| Draw a hub's data packets on several goroutines | With copies, the lab took 1.3 cores beside the busiest hub, and a model step was 7.8 s late. The next `uplink-failure` had no late step |

All runs have 3,000 processes on 32 machines, and none was valid:

| Build | Scenario | Late packets | Cause |
|---|---|---|---|
| Before | 20 s with an uplink failure | 5.0% | 38% steal on the busiest hub's machine; its load rose from 21,000 to 204,000 packets/s |
| The first four changes | The same | 5.8% | About 45% steal on branch machines |
| Those without grouping | The same | 8.6% | The same |
| One connection; the best 32 of 42 machines | `uplink-failure` | 6.7% | Steal bursts of up to 65%; one host went from 16,000 to 150,000 packets/s |
| `1d330dd`; 32 of 40 | `uplink-failure` | 0.13% | Only the late model step |
| `64959c3`; two runs on 64 of 71 | `uplink-failure` | 0.76% | 30% steal on one machine |
| The same | `light-loss` | 0.65% | The busiest hub was the first to be late, 37 s into the loss, and the mesh did not recover |

Steal moves between machines within minutes, so selecting them helps only in part. What turns it into an invalid run
is the product's reaction: a late gateway is sent up to ten times its steady packet rate.

**Wrong guess:** that guest halt polling caused the steal. The image has it off. **Not built:** forwarding through a
grid, and cheaper counter reports, which take about a quarter of the lab's time on a branch host.

## A grid, unequal hosts and recorded lateness

**Problem.** Among 1,000 hosts that all connect to each other, a hub's host makes one write per packet, and some host is always late.

Build A forwards through a square grid above 64 hosts. The first idea, row first and then column, fails on paper: the hubs are
in row 0, so each small host of that row would carry a column's share of all ten hubs. A route now uses the hub's column
in both directions. The hosts of that column get fewer branches. Eight hosts on loopback had a mean lag of 0.65, 0.68 and 2.9 ms
as a grid, and 0.65 to 0.72 ms when all were connected (alternating runs on a busy machine). A hundred overloaded that machine,
with 45% of packets late, and the run was conclusive with no violation.

**Wrong guess:** that host 0 once fell 87 s behind on the link queues. They take 12% of a core in a profile of 3,000 simulated
gateways. A hub's modelled data plane reported its lag under the same name, and never skipped a step, so its lag added up. That
is the likely cause; the run was not repeated. The two now have their own names, and a late step replaces all that are due.

**One core.** An emulator thread in `nanosleep` keeps the only Go processor from the writers. With a runtime timer instead, eight
such hosts on loopback had 9, 0 and 14 late packets of 120,000, against 389, 109 and 140 (alternating runs).

**Measuring stalls.** A real-time thread on each CPU was rejected on paper: it needs privileges, and adds wake-ups to one-core
hosts. The lab reads the kernel's steal time and its own wake-up lag instead.

The first run with these records was `datacenter-restart`: 2,995 real processes on 64 machines with 8 cores. It was not valid.

| Finding | Change |
|---|---|
| Three branch hosts had 48% to 58% steal. They were part of 84% of the late pairs' records, and of every pair's drop | None. Host 0 and the hubs' hosts kept up |
| An overloaded host that dropped a packet to a hub marked all of that hub's packets as lost | Build B widens a record only to the host's own site |
| A branch's flow event was 3 s late on such a host, which raised the tolerance of every check to 1 s | Build C reads each gateway's run-queue wait. In one run, a gateway starved by other processes then had undecided checks, and one stopped by itself had violations |
| Drawing data packets took half of the lab's time beside a data center | Build D draws once per path and step: 0.38 to 0.43 of a core became 0.18 to 0.21 (`BenchmarkHubSecond`, three runs) |

**Kept from fitting 3,000 processes on one machine.** The nested epoll and huge pages each save a real gateway CPU time
([wake-up-cost.md](wake-up-cost.md)). The CPU layout, the branches' priorities and the ramp now serve every host with 50 gateways on 8 cores.

Builds A to D are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
