# Overloaded hubs

## Problem

All figures are simulated, one run each. Unless stated, they are from commit af0c3b9, before second paths.
`replica-power-loss` at 3,000 gateways had 146,472 violations, and its hubs averaged 83% of a core.
`--scale 0.15 --cpu-speed 0.15` reproduces that with 461 gateways. Counting two hubs' messages by type showed that the overload sustains itself:

- On a healthy network, a backlog of 42 ms at one hub raised its peers' requests from 200 to 10,800 a second.
  The run had 46 false failovers. Their dwell times are the likely cause of `herd`'s tail; the flows were not traced.
- While five data centers were dead, searches sent a remaining relay up to 8,500 leg queries a second. It stayed saturated to the end of the run.
- Behind a backlog of over 1.1 s, peers fail paths that deliver, and each move adds tests, searches and bindings.

## An overload bit

Commit c259fc6, since reverted.
A gateway that keeps reading late datagrams sets a bit in its probes (`probe/overload.go`). Both ends then probe at the normal rate
at most, and space idle tests and leg queries. A relay skips old queries, a hub spreads its notices, a late tick reads the clock for
each batch, and a late probe starts no early test on a path whose data is streaming. These were measured only together.

| 461 gateways | Before | After |
|---|---|---|
| Shortened `herd`: false failovers | 46 | 3 |
| Its critical p99. The fault lasted 30 s before and 14 s after | 25.9 s | 3.5 s |
| `replica-power-loss`: violations | 11,101 | 5,928 |
| Its acknowledged edits, of 88 | 8 | 51 |

### Why it lost

Rebased onto second paths, it failed `TestFlowsLeaveDegradedTrunkWithoutHerding` for one seed, and also its own test.
That slows a hub with 200 peers for 10 s, to half the speed that its packets need:

| | Without | With | Target |
|---|---|---|---|
| Bytes received during the overload, against before | 143% | 141% | Under 100% |
| Moves | 2,841 | 1,655 | 0 |

The cause was not found. The test may overstate the load: in both runs, the rate after the overload was about half of that before.

In `replica-power-loss`, the relay's backlog ends, but a restarted data center's does not. Its peers cannot hear the bit before their handshakes,
and the backlog passes 1.1 s first. Failure tests of paths in use (9,000 to 22,000 requests a second) and
repeated bindings (3,000 to 7,000) then sustain it; neither is limited. The run also gained 452 violations of `service_affinity`.
The scaled run exaggerates this, because the handshake budget does not scale with `--cpu-speed`.
Not built: limiting those two, and key exchanges and socket I/O on other cores.

## Smaller attempts

Simulated with 461 gateways, one run each, and a shortened `herd`. All are reverted, because each adds a kind of violation to `replica-power-loss`.

| | `herd` violations | Its critical p99, ms | `replica-power-loss` violations | New kinds |
|---|--:|--:|--:|---|
| Unchanged | 1,894 | 12,455 | 10,330 | |
| Spread notices, and delay tests on streaming paths | 0 | 631 | 9,833 | P4, 5 |
| Also limit failure tests and bindings, and skip stale leg queries (`20d4bc4`) | 0 | 982 | 10,081 | P4, 9; `failover`, 1 |
| The overload bit (`c259fc6`) | 0 | 594 | 10,287 | P4, 17 |

Each patch limited the messages that had been counted, and another kind took their place. So the next design bounds every message in one
place and gives the hub more cores. [Load on a hub](../docs/design/load.md) describes it.

## Shards

A shard owns its peers' sockets, sessions, probes and rate control, so a round trip never waits for the flow table.
The reference below is build A, the gateway before shards, with `--cpu-speed 100`. Single simulated runs of 3,000 gateways, with four cores for a hub:

| Avoidable critical time (%) | Before | Shards alone | With the budget | Reference |
|---|---|--:|--:|--:|
| `datacenter-restart` | 161,852 violations | 0.387 | 0.425 | 0.38 |
| `replica-power-loss` | 146,472 violations | 0.487 | | |

Shards alone end the collapse at this size, and the budget costs 10% in the restart, because a restarted hub admits its peers gradually.
But shards only move the threshold, so the budget was judged with one core.

The small suite (200 gateways, four tuning seeds) scored 0.292% critical and 0.748% all for the reference, 0.292% and 0.722% with shards at the same speed,
and 0.306% and 0.799% with the hubs loaded as by 3,000 gateways.

## A budget for each receiver

Each row adds to the one above. The workload is a shortened pause of a data center, with one core for each hub.

| Change | Violations of P6 |
|---|--:|
| Token buckets and an advertised rate | about 4,400 |
| Fast scheduled probes are charged too | about 2,200 |
| The rate starts low after a start or a pause | 336 |
| A sender lowers the rate itself when the hub is silent | 14 |
| A burst of 48 tests to a silent hub (dropped) | 213 |

Later runs of the kept design gave 16 to 94. What went wrong on the way:

- Tight budgets broke `failover` through a dead relay, because the tests of a path in use were charged to the relay too. They no longer are.
- Tests of dead paths used up the bucket, and the working path went unmeasured. Each path now has a free probe every second.
- A hub that the host starves of CPU did not notice its backlog.

**With one core, that design missed the target.** No run stays collapsed, but only `two-datacenters` has no violation (0.26% avoidable).
`datacenter-restart` has 66 of P6, all on relayed flows just after the restart, and 2 of P5. A shortened `carrier-outage` has 15 of `failover` and 3 of P6.
The cold start of `noisy-lines` has about 300 of P6 and 15,000 to 18,000 of `availability`, because hole punching alone needs more than a core.
Next: punch one hole per pair of sites before the others, and batch the bindings that cross one relay.

## What only real processes showed

With 3,000 real processes on 58 to 68 machines of 8 cores, build B had 11,601 violations of P6 in `two-datacenters` and 7,000 to 25,000 in `noisy-lines`,
and none in the simulator. Hosts lost 30% to 60% of their CPU, which I first took for the cause. A profile of a hub disproved that: the core waited for the
shards' locks 56% of the time, once for each flow that it decided, and loss attribution took 28% of the CPU. The simulator charges neither.
Since build C the core locks once in a wake-up, and steady loss is attributed less often.

The model is still too cheap: a real hub with a data plane used about twice the simulated CPU time, against a target of 15%.

At build D, `two-datacenters` still did not recover with its hubs on machines that lost 36% to 61% of their CPU. The hub got 18,600 requests and
14,500 flow messages a second, which the budgets' minimum rates permit. So the bound holds only above that capacity. On good machines it drained,
with 218 violations of P5; the first ones left paths that the hub relays.

Two runs of the short suite violated P6 by 20 to 60 ms at a busy hub. In the one traced, offers that were retransmitted every 48 ms had emptied the bucket for bindings.
A shorter timeout for refused messages fixed neither run. Retransmitting optional offers every 240 ms fixed one, and a burst of 24 in place of 12 then fixed the other.
A minimum rate of 8 did too, but raises the lasting load.

## One core for a hub

Simulated, single runs. A trace of the hub every 250 ms, with 305 gateways and its constants scaled down, showed the causes. Runs at 3,000 then checked them.
The workload is the cold start of `noisy-lines`; each row adds to the one above.

| Change | Gateways | `availability` | P6 |
|---|--:|--:|--:|
| None | 305 | 339 | 1 |
| One hole per pair, free answers, lower minimum rates under a backlog, and no expiry of signals | 305 | 23 | 199 |
| Acknowledgements and signals carry the rate; signals expire after 100 ms and all packets after 250 | 305 | 0 | 0 |
| The same | 2,995 | 1 | 0 |
| Paced bindings; expiry after 150 and 400 ms | 2,995 | 0 | 33 |
| A refused binding joins the next message; signals expire after 200 ms | 2,995 | 2 | 0 |
| 3 signals a second under a backlog instead of 2 | 2,995 | 0 | 0 |

The second row failed because only probes carried the rate, and a hub with a backlog sends its probes last: peers used the old rate for another second.
`datacenter-restart` needed relays to withhold their legs while a hub returns, and priority for the handshakes of relayed flows.
`carrier-outage` had 139 late failovers while a test got its full rate only if another path had never been down, and none since build E.
At build F all four hub scenarios pass with one core. With 23% more load than that, the cold start has a few late placements again.

### When to discard

| Rule | Real hub, 3,000 peers, one core, half of its CPU time: failovers | Simulated, five times the load on four cores |
|---|---|---|
| Never | 0 to 29 | |
| After 400 ms, with more evidence demanded by the peers | 120 to 155 | 866 false failovers; backlog 0.4 s |
| Only what waited through a pause | | 366, but the backlog stays at 1.5 s |
| That, and after 800 ms (kept) | Not measured | 727; backlog 0.7 s |

Discards come in bursts, which peers cannot tell from a failed path. Below the capacity for its scheduled probes, no rule kept a hub's promises.

## Three faults that the simulator could not show

- **A host of branches had one emulator shard.** In each real run, one such host fell behind, its gateways answered with ten times their probes, and it never recovered.
  That was most of the 4 to 6 million dropped packets that I had blamed on stolen CPU time. With three shards, runs drop 800 to 20,000.
- **The sockets starved the mailbox.** A shard ran 256 tasks and then read its whole backlog three times, so relayed packets and acknowledgements could wait
  for seconds. That fits the 218 violations on relayed paths, but was found by reading. Since build G both form one queue.
- **The shards did not run in parallel.** At build H, on machines that lost almost no CPU time, `two-datacenters` had 30,003 violations while its hub averaged 189% of
  four cores. All shards took one mutex for each counter that they read, and each lock by the core waited for a whole overdue tick. Build I makes that a read lock,
  releases a shard between batches, and pauses the core after it has stopped one. The next run, on other machines, had no violation, 132% and a peak backlog of 139 ms.
  The three changes were measured only together, once, and without a profile.

Not done: the simulator still charges neither locks nor the work of a tick, which a profile of the simulated hub puts at about 0.9 of a core during that brownout.

Builds A to I are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
