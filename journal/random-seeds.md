# What random seeds found in the rebuilt move

All runs are simulated `random` scenarios under the [strict checker](strict-checkers.md). A seed's faults are fixed, but its packets change with
every commit, so rare failures move between seeds. Seeds that failed once failed again about four times as often as fresh ones, which made them the cheapest test.

| Commit | Fresh seeds | With a violation |
|---|--:|--:|
| Build A | 2,078 | 156 (7.5%) |
| Build B | 928 | 32 (3.4%) |
| Build C | 4,559 | 83 (1.8%) |

By their first violation, those 83 are 63 of `failover`, 5 each of P5 and `availability`, 3 of `service_affinity`, 2 each of P1 and P6, and one each of P2, P3
and P4. Both of P1 are edits that ended as unknown. None of the 83 was traced.

## Causes in the gateway

| Seed | Rule | Cause | Fix |
|---|---|---|---|
| 51 | `availability` | Paths through dead relays used up a handshake's budget, so the one public tunnel got no attempt for 4 s | Open tunnels go first |
| 2110, 3073 | `availability` | A flow waited 2.5 s for a preferred tunnel; a tunnel that delivered one way kept postponing the search | Both waits are bounded |
| 2170 | `failover` | No relay could carry a signal to the destination's idle NAT | A site that loses the owner of a flow opens its NATs unasked |
| 3013, 10852 | `failover` | Dropping a dead second path waited behind an offer, or for a slow round trip | It is paused first, which needs neither |
| 20236 | `failover` | That pause was refused like a new copy while the uplink was full | Only starting copies is limited |
| 11742, 20232 | `failover` | A relay answered on a forbidden or outdated tunnel, so the metered one to it was never tested | Only a permitted, fresh tunnel counts |
| 20654, 20061, 20429 | `failover` | The wait for a filling buffer counted from the last data packet. Inbound data on a path that was dead outbound, or packets held for seconds, extended it | Only data in order, and close to the last probe, counts |
| 10146 | `failover` | Owner and relay resumed together, and the stale round trip made the verdict take 3.1 s | A silent path's timeout after a pause is 1.1 s, as P5 permits |
| 20313 | P6 | A resumed owner answered a dead process's initiation last, and dropped the live one's session | The initiator repeats a handshake that carried only early messages |

## Not fixed

- **A NAT that nobody can ask** (seeds 73, 10259, 20181). The destination has restarted or never got the binding, reaches no relay, and its only live
  uplink is behind a NAT. It sees the same in an execution where site X owns a flow to it and in one where Y does, so it would have to send to every site
  within 3 s. That would pass these small seeds and fail at 3,000 gateways, so it was not built.
- **Packets in flight** (seed 20789). A trunk fails behind a link with 3.5 s of delay. For longer than the 3 s of `failover` the owner receives exactly
  what it would without the failure, in which case P5 forbids the move.
- **A second fault late in a failover** (seeds 10643, 11726, 12074). Within the dwell time, the verdict on a sparse path waits 2.4 s for a buffer that may be filling.
  If the alternatives gain delay in that time, they look down for a round trip, and the flow leaves up to 0.1 s late.
- **A slow leader** (seed 20047, P1). With the leader's uplinks at 200 kbit/s, edits end as unknown although a majority is connected.
- **`bufferbloat` seed 23** of the suite, at 40 gateways, still has two violations of P5.

## Seeds from 500000

Three builds ran 349, 532 and 348 seeds, of which 2, 6 and 5 violated a promise.

| Seed | Promise | Cause | Result |
|---|---|---|---|
| 500140 | P3 | The checker took a tunnel for open after a rebind had closed it | Fixed in the checker |
| 500168, 510125, 510195 | `failover` | Lost first requests through a relay; a slow cellular path; a slow second path | [Bug 16](bug-16-late-failover.md); the last is fixed |
| 510130 | `availability` | Each recovery restarted a wait | [Bug 310](bug-310-restarted-default-wait.md) |
| 510192 | P5 | A move to the default path, and then a crash with an old disk | [Bug 78](bug-78-crash-within-dwell.md) |
| 510435 | `availability` | Both ends restarted behind NATs, with no relay | [Bug 79](bug-79-admitted-limits.md) |
| 510513 | `failover`, by 92 ms | The checker dates the outage 0.12 s before a request that was answered, so the owner could not know that onset | Not examined further |
| 520164 | `failover` | Probes that a relay had held | [Bug 311](bug-311-late-onset.md) |
| 520254 | `failover`, by 189 ms | The destination's NAT opened 2.6 s after the failure, during a partition and a relay's pause | Open; it resembles [bug 79](bug-79-admitted-limits.md) |
| 520283 | P4 | A preferred default path had just become slower than 1 s | Bug 321 |
| 520186, 520246 | P6 | A destination had no binding | Not traced here |
| 530088, of 109 on a fourth build | P5 | A move to the default path, and then a crash with an empty disk. The fix of bug 332 had made that move earlier | [Bug 78](bug-78-crash-within-dwell.md) |

## Seeds from 700000

Of 500 seeds at ce5ce90, 5 violated a promise. Of the first 363 on a build with most of the later fixes, 6 did. The seeds from 745000 are single failures of other batches.

| Seed | Promise | Cause | Result |
|---|---|---|---|
| 520246 | P6 | A restarted site and its owner were both behind NATs, with no relay | [Bug 300](bug-300-late-binding-after-restart.md), given up |
| 520254 | `failover` | The destination opened its NAT only when its idle tunnels had timed out | Fixed: [bug 463](bug-463-late-nat-opening.md) |
| 510534, 700451 | `failover` | The only alternative was relayed, and did not answer its first requests | [Bug 16](bug-16-late-failover.md) |
| 700092 | `failover` | Tests of slow paths had spent the gateway's budget | Fixed: bug 462 |
| 700103 | `failover` | The direction that failed had 2.06 s of delay | [Bug 16](bug-16-late-failover.md) |
| 700115 | `availability` | A handshake had backed off | Fixed: [bug 464](bug-464-handshake-backoff.md) |
| 700470 | P4 | Signals had backed off | Fixed: [bug 465](bug-465-signal-backoff-through-relay.md) |
| 710035 | `failover` | A dead second path was paused late | Fixed: [bug 467](bug-467-late-pause-after-return.md) |
| 710071 | `failover` | Relays forwarded signals on a dead tunnel | Fixed: [bug 466](bug-466-signal-on-dead-tunnel.md) |
| 710114 | `failover`, by 32 ms | One inbound probe on a path that had long been dead outbound restarted the whole wait for its verdict | [Bug 507](bug-507-renewed-verdict-waits-again.md) |
| 710160 | `failover`, by 50 ms | The flow did not take a ready alternative, probably in the wait for a queue, and that was then suspect for 0.5 s | It passed on a later build |
| 710233 | P5 | With 30% of its packets held for 7.6 s, a path failed 0.75 s after a round trip | [Bug 468](bug-468-chain-of-outages.md) |
| 710244 | P4, `failover`, `availability` | Half of all uplinks had 2.36 s of delay | The refusal is fixed ([bug 310](bug-310-restarted-default-wait.md)). The others match bugs [321](bug-321-slow-default-path.md) and [91](bug-91-contract-exemptions.md), and were traced only in part |
| 745013 | `availability` | Repeated restore records extended a wait | Fixed: [bug 460](bug-460-repeated-restore-record.md) |
| 745578 | P5 | A site missed a close, the owner lost its disk, and the flow returned on another path | The trigger of [bug 302](bug-302-closed-flow-restored.md) |

## Seeds from 1000000

At f894c6d8, 4 of 197 seeds had a violation. The later ones ran under the [narrower checker](strict-checkers.md#allowances-that-path-groups-and-standbys-had-added), on builds that changed every few minutes, so they give no rate for any one commit.

| Seed | Promise | Cause | Result |
|---|---|---|---|
| 1000037 | `service_affinity` | A tuple's query expired while the gateway waited 40 s for the replicas | Fixed: that time does not count |
| 1000051 | P5 | An edit had forbidden the path on which the peer held a reopened tuple | Fixed: it keeps that path for its dwell time |
| 1000074, 1000736 | `service_affinity` | The site failed 0.25 and 0.57 s after the owner's reboot | [Bug 920](bug-920-site-fails-at-reboot.md) |
| 1000430 | P4 | The checker judged a reopened tuple's default order from its reply, and not from its request | Fixed in the checker |
| 1000451 | `availability` | Only the oldest waiting flow tested its former paths during the wait for a silent site | Fixed |
| 1000531 | P2 | The checker counted a change of site that had never arrived before a reboot | Fixed in the checker |
| 1000596 | `service_affinity` | The owner's pause counted as the silence of a reopened tuple's site | Fixed |
| 1000635 | P4 | Two tunnels recovered late in a flow's wait, and the preferred one was tested 250 ms later | Fixed: a recovery retests the peer's other paths, and extends the wait |
| 1000658 | `service_affinity` | A second path answered and stopped between two steps | Fixed: any answer restarts the failover delay |
| 1000665 | P6 | One update held flows of several paths, and was repeated only on that of the last | Fixed: it takes all of them |
| 1000722; 1000814, 1000818 | `service_affinity`; P4 | Not traced. They resemble 1000658 and 1000635 | They pass with those two fixes |
| 1000673, 1000811, 1000885 | P4 | The preferred tunnel had delivered for 70 ms, or had a round trip over 1.3 s and recovered late in the wait | [Bug 321](bug-321-slow-default-path.md) |
| 1000864 | P4 | After a pause of 27 s, flows paused their second path and so got a standby that the first tick had not withheld yet | Fixed: a stall withholds it at once |
| 1000937 | `availability` | A reopened tuple waited for as long as its site answered on paths that its policy forbids | Fixed |
| 1000939 | `availability` | The checker took a delayed packet of a former process for a sign that a NAT was open | Fixed in the checker |
| 1000963 | `service_affinity`, by 7 ms | A chance suspicion preceded the failure, and started the failover delay | Fixed: the delay starts when the first test times out, which costs each change of site that timeout. Counting from a probe that arrives after the suspicion did not help |
| 1000102, 1000484 | `routes` | A gateway lacked a route for over 15 s | See [the spread of routes](route-spread.md) |
| 1000799 | `routes` | The checker took a closed tunnel between two NATs for a connection | Fixed in the checker |

The fix of [bug 543](bug-543-new-flow-after-direction-change.md) made a recovered default path need two round trips, which a flow late in its wait did not allow for. It now does.

## 600 seeds after repair and clusters

At `a7bce1ad`, 17 of the seeds 2000001 to 2000600 had a violation, and so had 2000609.

| Seed, less 2000000 | Promise | Cause | Result |
|---|---|---|---|
| 226, 237, 242, 364, 441, 522 | P4 | The wait for a preferred tunnel was cut off 2.9 s after the request | Fixed: [one rule](default-order.md) |
| 247 | P4 | That, and the signals for the tunnel's NAT had backed off | Fixed: a tunnel for which a flow waits counts as used |
| 522 | P5 | A delay of 2 s ended just after a move. Probes overtook the first data, so the path seemed to drop all data | Fixed: the test waits for the longest round trip that it has seen |
| 419 | P5 | Two series of edits changed a policy's priority every second, and each priority had another standby | Fixed: such a policy gets no standby until it is stable |
| 280 | P6 | A site was paused until its NAT had closed, and then rebooted, with its owner behind a NAT and all relays cut off | Open: [bug 300](bug-300-late-binding-after-restart.md), which no gateway can avoid |
| 204 | `service_affinity` | A rise in delay held the requests for 0.5 s, and the site then paused. The failover delay counted from the rise | Fixed: it counts from the site's last packet |
| 357 | `service_affinity` | The site paused 16 ms before the owner's start, and the wait was 200 ms short | Fixed: [bug 920](bug-920-site-fails-at-reboot.md) |
| 359, 588 | `availability` | The flow waited for P3's check of a preferred tunnel | P4 demands that. The check now allows it |
| 32, 368, 609 | `availability` | After a reboot, a tuple waited for a site that fell silent during the wait, or was overloaded | `service_affinity` demands that. The check now allows it |
| 32, 318, 599 | `routes` | See [the spread of routes](route-spread.md) | |

## Seeds from 3000000

These ran on builds that changed every few minutes. Each fix has a test that fails without it, and that needs no seed.

| Seed | Promise | Cause | Result |
|---|---|---|---|
| 3000059 | `service_affinity` | After a reboot, a site that the flow had left named its group first. The present site took the group over, but the flow kept the first as its own | Fixed |
| 3000169 | P4 | It ran with the cut-off at 2.9 s, and was placed 4.5 s after its request | It passes with [the one rule](default-order.md) |
| 3000198 | P5 | A standby with a round trip of 2.7 s was down at each test, and was replaced and chosen again | Fixed: such a tunnel is no standby |
| 3000214 | P2, P4 | The peer stopped while its answer was on a slower path than the restored one | Fixed in the checker |
| 3000246, 3000281, 3000285, 3000355, 4000040, 4000146 | `availability` | A tuple waited for a silent site after a restart that closely followed a boot, after a late catch-up, or after a pause | Fixed in the checker |
| 3000466 | P4 | A resumed site answered buffered requests during a partition, which began the check. When it returned, a later tunnel confirmed its recovery 2 ms before the preferred one | Fixed: a tunnel that has answered gets its second round trip |
| 4000025 | P6 | The history joined the deliveries of two processes, so the second of P6 began before a packet could arrive | Fixed in the checker |
| 4000025 | `failover` | An isolation ended with only a relayed path of 1.1 s. The tunnel to the relay got one probe a second, and the search then waited for the relay's report | Fixed: 2.2 to 2.6 s in the test |
| 4000025 | `availability` | A flow was refused after 4 s, while the second round trip on a path of 2.4 s was in flight | Fixed |
| 4000050 | `availability` | Towards a silent hub, the test of an idle tunnel lacked its budget, so the tunnel stayed alive for 7 s and a tuple waited for that site | Fixed |
| 4000186 | P4 | After a pause, one batch of a tick marked a tunnel's monitor for removal. A flow activated the site before the last batch removed it, so nothing tested that tunnel | Fixed: the end of the tick decides |
| 4000237 | `failover` | A site behind two NATs heard no relay. The signals of its dead uplink spent the budget for the one relay that returned, so its other NAT stayed closed | Fixed: those pings need no budget |
| 4000261 | `availability` | The flow waited for its first default path, whose NATs opened during the check | P4 demands that. The check now allows it |
| 4000317 | `availability` | A gateway was paused in its first 35 s and then restarted, so its tuples still waited for a silent site | Fixed in the checker |
| 3000569 | `service_affinity` | A relayed path outlasted the tunnels by 0.43 s, unnoticed | Open: [bug 1020](bug-1020-brief-relayed-path.md) |
| 4000368 | P5 | The network held two notices of standbys for 14 s, and the receiver had forgotten the newer ones after 10 s | Fixed: it remembers them for a dwell time |
| 5000051 | P2, `permitted_path` | After a lost disk, the only site that answered held an obsolete binding, on a path that an edit had forbidden | Open: [bug 1021](bug-1021-obsolete-binding-on-forbidden-path.md) |
| 3001089 | P2 | After a lost disk, a gateway adopted a group from a site that the flow had left, and crashed. The next process took that group for its own decision, so the present site could not take it over | Fixed: the stored group says that it was adopted |
| 3001125 | `availability` | 13 s after a reboot, with both wired lines overloaded, a flow waited 3.6 s although the planner had a path for it. Only its query by tuple can have held it | Open. Why the answer was late was not traced, and a test with 65% loss on both wired lines did not reproduce it. The seed passes at `f656851d`, probably through timing alone |
| 6000011 | P6, by 28 ms | A delay of 1.8 s began just after a placement and ended 0.76 s later, and the repeated record arrived 0.24 s after that. The checker adds the round trip at the start and the end of the second, not that in between | Open as bug 1022, with this seed as its test. It is either that reading or the interval of the repetitions |
| 6000102 | P4 | After a pause of 26 s, with both relays paused, the preferred tunnel into a NAT delivered nothing during the check | Open as bug 1023, with this seed as its test. Why no signal opened it over the other tunnel was not traced |

## The rate, and what stands in the way of none in 2,000

| Build | Fresh seeds | With a violation |
|---|--:|--:|
| `a7bce1ad`, before these fixes | 600 | 17 (2.8%) |
| Builds between, seeds 4000001 to 4000400 | 400 | 9, each fixed above; 4 of them only in the checker |
| `d935d521`, seeds from 5000001 | 119 | 1 ([bug 1021](bug-1021-obsolete-binding-on-forbidden-path.md)) |
| `1a66f073`, seeds 6000001 to 6000130 | 130 | 2 |

The last two rows together are 1.2%, with a 95% interval of 0.25% to 3.5%, which includes the first row. Part of the gain is that [`availability` now yields](default-order.md) to the promises, which alone clears five of the first 18 seeds.

Three classes remain in which two executions look the same to the gateway and demand different things, or in which certainty costs every failover. Each was met once in about 2,000 seeds:
bugs [300](bug-300-late-binding-after-restart.md), [1020](bug-1020-brief-relayed-path.md) and [1021](bug-1021-obsolete-binding-on-forbidden-path.md). So 2,000 seeds without a violation would be luck.
New single causes also kept appearing, at about one in 150 seeds.

No seed of these batches met bugs 16, 78, 243, 469, 562, 711, 800, 801 or 950, so they were left. Bug 952 was fixed.
