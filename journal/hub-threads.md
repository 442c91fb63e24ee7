# The threads of a real hub

## The question

With 3,000 real processes, `dc-midwest` [stays 0.8 s behind](real-processes-after-bounded-search.md) after its trunk fails, on a machine with idle cores.
Which thread is the limit, and what does it do? The simulator charges neither locks nor computation, and one machine holds under 900 processes, so this takes 48 machines with 8 cores.

## Method

`pathmesh-lab run SCENARIO --seed 102 --hosts FILE --allow-late-hosts`, real processes on virtual machines with 8 cores, whose traffic crosses user-space tunnels. The hubs ran a throwaway patch that wrote CPU profiles
and, each second, for how long the core had kept the shards locked. **No run was valid, so all times are upper bounds**, and those of a run with violations only show where to look.

## Recording a move copied every path

In the first run, on 48 machines, the core of `dc-midwest` kept its four shards stopped for 570 to 770 ms of each second, for six seconds after its trunk failed. It collected garbage eight times a second instead of once.
Three fifths of its time went to the event log. For each move, that describes the old and the new path through `ListPaths`, which first joined the shards' lists of all paths and then used the list of one site.
A branch has one shard, which needs no copy, and the simulator has no event log. So neither could show it. `pathmesh peers` on a hub had the same cost for each peer.

The guess had been that a hub's discards and its peers' verdicts sustain each other. They only amplified this. `0fc38379` makes the list an iterator.

| `main-job`, 3,000 processes | `b4ecc8ed`, 48 machines | `b4ecc8ed`, 70 | `0fc38379`, the same 70 |
|---|--:|--:|--:|
| Violations | 279 | 0, conclusive | 0, conclusive |
| The shards' stop in the worst second after the fault, ms | 769 | 571 | 121 |
| The longest wait of an urgent packet then, ms | 950 | 131 | 15 |
| Busiest trunk: recovery of all flows, p50 / p99 in ms | 1,128 / 11,997 | 1,049 / 5,549 | 629 / 2,392 |
| First trunk | 681 / 1,592 | 595 / 1,175 | 646 / 1,546 |
| Avoidable time, all / critical | 1.28% / 0.67% | 0.60% / 0.19% | 0.38% / 0.19% |

The 70 machines were faster, and each had the 50 branches that the manual allows, where the 48 had 79. So the end of the violations is theirs, and the last two columns show what the fix gains. Each is one run.

## The lock outlasted its use

`main-job-busy` at `0fc38379`, on the 70 machines, had 67,357 violations. The core kept the shards stopped for 600 to 790 ms of every second, on a healthy network too.
It needed them for under a tenth of that. But its first lock, for one of the hub's own flows, lasted to the end of the wake-up, through the sums of every path's flows (54% of the core's time) and the records of inbound flows (28%).

Path groups make both cheaper. The hold now also ends after 64 tasks, sums or flow events that took no lock, and the core's pause follows the time for which it stopped the shards, not that of its wake-up.

That moved the limit twice more. These are all further runs, each on 70 newly started machines, whose speed differs. The last three shared one set.

| Commit | Scenario | Violations | What limited it |
|---|---|--:|---|
| `58a64fe3`: groups, and the shorter hold | `main-job-busy` | 107,725 | The shards were stopped for 90 to 290 ms of a second before the faults. But a branch sent 959 kbit/s of control traffic, and the hub read 100,000 packets a second |
| `8b14e9d5`: standbys, and [fewer probes](probes-for-thin-flows.md) | `main-job` | 0, conclusive | Recovery p50 / p99: 70 / 410 and 297 / 2,062 ms. Avoidable: 0.32% and 0.105%. The hub took 96% of a core |
| The same | `main-job-busy` | 108,444 | `dwell` fell from 19,428 violations to 6, and `failover` from 39 to 0. The core was busy all the time with 38,000 group messages a second |
| `4975811b`: fewer retransmissions | `main-job-busy` | No verdict | The core took 12.7 s of CPU time in 40 s instead of 20.9. The shards were full, a tenth of it relaying. 10% of the lab's packets were late, and host 0 had not judged the run after five minutes |
| The same | `split` | 1 of P6 | A move reached `dc-midwest` after 1.7 s as the split healed. Not traced. Two hubs answered 17,600 leg queries a second |
| The same | `herd` | No verdict | The run and its report exceeded the 240 s that the script allowed |

A first attempt at `herd` and `split` never started, because host 0 was still judging the run before them.

## Retransmissions sustained the backlog

An update's first timeout is a round trip plus 25 ms, and later ones are 48 to 240 ms, for P6. The shards answer probes, so the round trip does not show that the core is behind, and the receiver's budget only follows the shards.
A core that is 60, 150 or 400 ms behind got each update two, three or seven times (`TestLateSiteGetsFewRepetitions`). An acknowledgement now states how long its update waited, and the timeouts grow by twice that.

The first version inferred the wait from the acknowledgement's delay. A review showed that a decision for a slower path then looks like a late hub, and leaves too few attempts for P6 on a lossy line.
The second counted the wait in a socket too. That broke P6 at a hub with one core, just after its reboot, where updates are also discarded and refused. The receiver's budget already answers that backlog, so only the wait for the core counts.
More Go processors for the hub were also meant to be tried, but the daemon overrode the patch. So that was not measured.

## A hub with one core

`datacenter-restart --simulate --scale 0.04 --hub-load 3000`, with one core for each hub, passed on 8 seeds of 8 before path groups and standbys. After them it broke P6 by up to 0.4 s, in the two seconds after a hub's reboot. Each row adds to the one above.

| Change | Seeds that pass |
|---|--:|
| A new flow's record is sent while a long backlog is read. It had waited 1.1 s for the end of the wake-up | 0 of 4 |
| Notices of standbys have their own budget. The late hub had caused them, and they took the tokens of the records | 4 of 8 |
| A wait in the socket no longer lengthens the timeouts | 8 of 8 |

## What stands in the way

With 1.4 million flows, the busiest hub has no slack on four such cores, and its lateness makes branches search: each data center relays 10,000 to 20,000 packets a second, where the simulator's scale to 2,000 to 4,000.
Those searches were not traced. The lab beside a hub takes another two cores, a third of it to draw data packets, and a host of 50 branches needs over three.
Host 0 takes two to five minutes to judge 5 million flows, while all other machines idle.

## One shard relayed everything

Two later runs of `main-job-busy` with 3,000 processes on 70 machines were worse, and the second ran under `perf`.

| Commit | Violations | `dc-midwest` |
|---|---|---|
| `02b7d828` | 115,662 of P6, 33,939 of P5, 14 of failover, 28 of availability | 232% CPU, a backlog of 574 ms. It relayed 10,000 packets a second before the faults, and 40,000 to 80,000 after the trunk failure |
| With the profiler | 588,434 of P6 | |

The profile of another data center ruled out the core, which used a third of a CPU, two thirds of that for group records. The four shards used 160% together.

| Cause | Fix |
|---|---|
| The core took 512 routine updates in a wake-up, and a busy one wakes 20 times a second. This was a regression of `b1871b99` | `3dab43f5` |
| Each edit rebuilt every plan of repair | `e0860891` |
| The relays have IDs below 128, so shard 0 read and sent every relayed packet. It discarded them after 800 ms, which failed healthy relayed paths. The senders' own shards were idle, and never lowered their rate | `7bc97d74` |
| A failover that had a path went on to search relays for a site that was merely late | `7bc97d74` |

The third was inferred from the code and those totals; no profile has the time of each shard. The simulator hid it, because `--hub-load` lowered the first sharded ID in proportion.
The changes were not measured alone.

## The lab took the hub's cores

On [500 machines](full-size-runs.md), `dc-midwest` had a backlog of 644 ms at 1.7 of its 4 cores, which suggested a serial bottleneck in the gateway. It was not one.

| Evidence | Finding |
|---|---|
| The kernel's account of that hub during the split | It computed for 168% of a core and waited for one for 179%. The first run's history shows the same in every 100 ms after the split healed |
| A profile of the hub's machine in `main-job-busy` | A third of it was idle. The lab's other threads need 1.5 cores and avoid the three CPUs of the emulator's shards, so they ran on the hub's four |
| The times of the first violations of P6 | 2.0 to 2.3 s, in a run in which the lab recorded an event 1.8 s late. In `main-job-busy` that was 3.5 s |
| `combined-faults --simulate --scale 0.04 --hub-load 3000 --seed 2` with `--cpu-speed` 1, 0.5, 0.3 and 0.22 | Backlogs of 14, 118, 230 and 439 ms, and no violation of P5 or P6. At 0.22 one flow waited 3.1 s for its decision |
| The hub benchmark at 60,000 new flows a second | The core stopped the shards for 2% of the time, and 11% during a trunk failure |

So saturated shards do not delay a binding beyond P6, and the locks were left alone. What was late was the way from the core to the lab's record.

| Change | Gain |
|---|---|
| A hub that is alone on its host outranks the lab's other threads, and a second goroutine decodes its events (`2c13d42c`) | Not measured alone |
| A command that waited for the client's backlog kept the stream's later counter reports unread. After 500 ms the hub ended every standby and rate limit, in the middle of the failover. Reports are now read on, stale counters end only the measurements, and standbys overtake events (`5c4e13c0`) | Found by reading. `TestStreamReadsOnWhileItsCommandsWait`, `TestStandbyOutlastsLateCounters` |
| A batch is bounded by its records, its acknowledgements wake each shard once, and the core does not pause while bindings wait (`9b6f8d4a`) | By the profile, 8% of the core's thread. A batch of full updates had taken 0.85 s in the simulator |

With those, on 90 machines (`025ef7e9`), the hub's events were up to 1.3 s late after the busiest trunk failed, but a step of its modelled data plane took 6.3 s. That one goroutine had all of this to do:

| Share of the lab's CPU time on that machine | Change |
|--:|---|
| 18% | Receiving and sorting a schedule for each flow that moved. Senders now send one for each path in a response (`670d2b77`) |
| 12% | Evaluating the repair of every flow ten times a second. A real hub's plane now samples 8 flows of each of 1,000 paths (`670d2b77`) |
| 14% | Applying each flow's standby and move. That remains, about 3.7 s for one failure, but the counters no longer wait for it (`bbb8c38d`) |

A few of those machines stalled for up to 21 s, and their branches refused most of the run's 37,700 flows. Host 0 then had no verdict after seven minutes, because each refusal traced every relayed path through 750,000 disturbances.
The checker now first drops the periods in which a host on the path lost packets (`3d9730a9`). With that run's disturbances and 2,980 made-up refusals, the checks took 3.9 s of CPU time instead of 23.5, and the report was identical.

That run had no violation, but was not conclusive: 254,000 checks of P6 were undecided.

## The last run of `main-job-busy`

`93f540f6` on 80 machines had 180,212 violations of P6, 2 of P5 and 18 of `availability`, and was not conclusive. The hub's data plane was no longer a second late, and its sockets' backlog peaked at 72 ms. Its history was not kept, so this is from its log, its report and the code.

| Violations | Finding |
|---|---|
| P6 | The earliest are flows that their owners moved 0.49 s after the busiest trunk failed, and that `dc-midwest` reported 2.46 s later. The lab logged an event as 2.13 s late at 60.66 s, so the hub had moved that group at 58.53 s, in time. What was late is the events of its single flows, of which the failure caused at least 280,000 |
| | 110 ms earlier, the latest event had been only 1.07 s late. So about half of the delay was in the core's queue of changes, and not in the stream. A wake-up reports at most 8,192 such events, and spent that on its own new moves first, so the earliest moves came last. That order is fixed, with a unit test. The fix has not run at this size |
| `availability` | Those that the report lists are flows from `dc-south`, rebooted 12 s before, to `dc-midwest`, which had no decision when the run ended. Such an open first asks the far end for its tuple, so a late core there could explain them. Not traced |
| P5 | Two flows between branches left a relayed path that delivered. Not traced |

### What stands in the way

- **Events for single flows are serial.** The core expands a group's move at 1 µs a flow, one goroutine encodes the events at 1.6 to 1.9 µs each, and the client decodes them. On idle cores 280,000 thus take half a second, and P6 leaves one. Shared cores of half that speed
  leave nothing, while 48,000 other events a second continue. The limit of 8,192 for a wake-up may bind before that, but the hub's wake-ups were not counted. This is bug 1010. An event for a whole group would remove the cost, and needs a change of the Flow API.
- **The branches' machines are saturated.** A branch took 5.0% of a core on average, and waited for a core for 20% to 63% of the failovers. Some machines lost packets throughout, so their branches searched, and each of the three largest data centers relayed over 16,000 packets a second.
- **The lab's model of a hub's data plane is serial too**, and takes seconds to follow 475,000 flows. Its lag is a disturbance, so it can leave checks undecided.
