# The black-box audit

## Problem

The lab's checker and the gateway were written together, and the checker's rules were changed whenever a random
seed seemed to demand too much. Something that shares none of its code had to judge the same promises on real processes.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Ground truth | The audit's own fault commands, each with the times before and after the command. A link is *certainly* dead or *possibly* impaired, and each check takes the answer that cannot accuse a gateway falsely | The lab's link model, which is the checker's. The price is no congestion: the trunks are too large to overflow |
| Time of a decision | The gateway's timestamp, checked to lie between request and reply | The time of receipt, which a 40 s pause makes useless |
| When to check | Afterwards, on a stored record, so that a changed rule can be tried on old runs (`-recheck`) | While running |
| Broken builds | One string replaced through `go build -overlay` | Hooks in the product |

## Faults of the gateway

| Check, seed | What happened | Regression test |
|---|---|---|
| symmetry, 1 | A stream got `RESTORED` but not a move 150 ms later, before it had claimed the flow. Its client kept the wrong path | `TestStreamSeesRestoredFlowFailOver` |
| flow_cleanup, 1 to 3 | An owner that restarted during a partition never got its flows back, and the peer kept their bindings | `TestOwnerThatRestartsWhileUnreachableRecoversItsFlow` |
| owner_dwell, 8 and 10 | A restored flow could move again 9 s after a move that the crash had cancelled. Flows to a service were also restored at a site that they had left | `TestRestoredFlowKeepsTheDwellTimeOfAnUndeliveredMove`, `TestServiceFlowIsRestoredAtItsLastSite` |
| owner_dwell, 24 | A restarted owner knew no round-trip time, and after 1.4 s failed a path with a steady 1.6 s | `TestRestoredFlowDwellsOnSlowPath` |
| failover, 9 | A path with a 3 s round trip was alive but never proven, so it was awaited for ever and cellular was never tried. The same faults, simulated on 160 gateways: 3,660 avoidable flow-seconds before the fix, 163 after | `TestPathTooSlowForProofDoesNotHideCellular` |
| failover, 3, 4 and 32 | After a partition the probe budget was spent, and critical flows stayed on a dead path for 6 to 16 s. A reserve for paths in use did not suffice, because requests that are always sent overdrew it too. Seed 32, 45 processes: 33 violations before the second fix and 0 after, one run each | `TestOtherRequestsLeaveBudgetForTrainThatCanMoveFlows` |
| symmetry, 31 and probably 7 | A site behind NAT restarted while both its home relays were dead, so no signal reached it | `TestTunnelsReopenAfterFaults` |
| key_rotation, 101 | A stalled peer answers on all paths at once. The first answer proved an alternative, and flows left a path whose own answer was in flight | `TestPausedPeerMovesNoFlowToFasterPath` |
| owner_dwell, 45 | A path gained 1.4 s while its owner was paused. The owner woke with the old timeout and failed it | `TestFlowDwellsOnPathThatBecameSlowDuringPause` |
| failure_verdict, 4, 46, 49, 53 and 201 | Three peers beyond a partition, or in a brownout, were overdue before a near one could answer, so a gateway declared its own healthy uplink down. Seeds 4, 49 and 53 had 4, 19 and 19 violations before the fix and 0 after, one run each | `TestPartitionGivesNoVerdictOnUplinkThatReachesANearPeer` |
| failure_verdict, 8, 17, 18 and 20 | With several peers dead, few packets were left to contradict a short spike, and a healthy uplink was declared down | `TestSpikeGivesNoUplinkVerdictWhilePeersAreDead` |
| failure_verdict, 16 | An uplink was declared down as a partition began, probably because all six tested peers were beyond it | `TestPartitionGivesNoVerdictOnUplinkThatReachesADistantPeer` |
| failure_verdict, 5 | A peer's verdict of 3 s earlier arrived just after the peer had reversed it | `TestVerdictFromBeforeContactMovesNoFlow` |
| provisional, 14 | In a one-way partition, probes announced versions that no pull could fetch, so no gateway confirmed another | `TestPeersConfirmEmptyDiskWhileNewerVersionIsUnreachable` |
| P6, simulated 243 | After a short restart, the bindings waited for the owner's next probe and then for two round trips | `TestRestartedPeerIsBoundWithinSecondAndRoundTrip` |
| flow_cleanup, 1 at 3,000 | Caused by that fix: a flow closed after its early binding, and the resync discarded the close | `TestEarlyBindingOfClosedFlowExpires` |
| open_deadline, 2 at 3,000 | The refusal came at the first tick after 4 s, and the tick was 200 ms | `TestUnreachableSiteIsRefusedWithinTimeout` |
| failure_verdict, 6, and 1 and 2 at 3,000 | [Several causes](#verdicts-that-rested-on-one-packet) | `TestLostProbeAndShortSpikeGiveNoVerdict` and others |

`failure_verdict` found 33 moves in the first pass over 20 seeds, 2 in the second and 2 in the third, whose record was lost
before it was read in full. Each fix of an uplink verdict covered the case at hand, and the next pass found another. Testing
all peers whenever a remote fault is plausible should have come first.

No run broke a check of P1, the version order, or P3. The pass on `8ad353a` caught all 26 mutants and had one violation: a hub's
memory in the soak ([resource-growth.md](resource-growth.md)). The previous soak had shown the same growth just inside the allowance, and it was left alone.
Five of the 13 runs at 3,000 before that pass had a violation, each followed by a change, so three clean runs are weak evidence.

Two regression tests that were written from a guess at the cause passed without their fix. For the budget, only
printing its level at the moment of a violation (14 of 10) settled the cause.

### Bindings after a short restart

Seed 243 was one of 500, but a test that draws the downtime (0.05 to 2 s) and the round trip (up to 0.8 s) of two sites with one uplink showed a whole kind.

| Late bindings | Public | Both behind NAT | Relayed |
|---|---|---|---|
| Before, of 300 each | 66 | 68 | 211 |
| Bindings follow the handshake response; relays repeat their latest deliveries | 6 | 5 | 17 |
| A starting gateway contacts the relays, and the test network keeps packets in flight across a restart; of 1,000 each | 0 | 0 | 0 |

The last two changes were measured only together; the two direct cases that were traced were the test network's. The 850 ms
interval on slow paths came later, as slack for jitter, and was not measured alone. The first plan, a stored list of peers, was not built: an old or empty disk
loses it, and it still takes two round trips. An independent review of the fix found that a replayed envelope could direct 77 kB at a forged address, and that
reordered messages were dropped. A lost probe or response can still make a binding late.

### Verdicts that rested on one packet

The tolerance of 115 ms counted from the first missed probe. If that probe was lost, or sent late, the request after it
had only its timeout: about 25 ms of margin. In virtual time, one lost probe and 30 ms more each way gave a false uplink verdict
at 24 of 34 phases. The records of the audit's five moves were gone, so it is not proven that they had this cause.

| Change | Evidence | Cost, on 310 simulated gateways and eight seeds |
|---|---|---|
| A second packet must be 80 or 90 ms late | | At 80: trunk median +47 ms, p99 +20. Rejected: a sparse uplink then misses the 300 ms of `TestCriticalFlowLeavesFailedUplink` |
| 70 ms | 0 of 34 phases. On 900 processes that a real-time thread froze for 40 to 80 ms, paths in use went `down` 33 times instead of 50 (one run each) | Not measured alone |
| Flows also wait that long after the peer answered on another path, on a timer instead of the next tick | 15 of 15 pauses moved a flow before, and none after | With the above: trunk median +33 ms, p99 +10; uplink p99 +3 at most, outbound +27 |
| A busy gateway answers two queued requests, not one | Inferred from one move at 3,000, whose path recovered exactly one round trip after the fourth request | Not measured |
| The loop reads again after a preemption inside a read | Found by reading, after a path was `down` for 1 ms | Not measured alone |

A review found that the first version let a later miss cut the wide uplink test short: 20 of 20 false verdicts with a distant peer.

Two further reports at 3,000 seem to have been true verdicts that the gateways' logs hid. In one, a starved peer logged two
stalls with the same time, that of the end of its wake-up. In the other, five flows left one hub within 54 ms while it served
for two dead data centers; with a 200 ms tick it logged no stall under 250 ms, and none for a backlog. Events now carry their own
time, and an urgent packet that waited 100 ms counts as a stall. The audit's rules are unchanged, but these logs let it excuse
more. They also showed that hubs at 3,000 fall up to 1.7 s behind in a burst.

### The soak's 420 failovers were not key rotation

Its record had been deleted, so the evidence is from new runs of the same kind of build.

| Run, with no link fault | Rotations | Stalls | Failovers from a healthy path |
|---|---|---|---|
| 70 simulated gateways, 680 s | Yes | No | 0 |
| 300 processes on 6 cores, 110 s | No | Yes | 5, each within 300 ms of a stall that the peer logged and the heartbeat missed. That was so for 41% of the other decisions for a branch |
| 100 simulated gateways, a hub paused for 100, 250, 450 and 900 ms | No | Yes | 0, 10, 18 and 58 to another tunnel of that hub; 0 after the fix |

The five, like the soak's ten recorded examples, went to another tunnel of the same branch. A pause of 250 ms also moves
flows to another site of their service. P5 allows that.

`hard_window` had the same cause. With 300 processes on 8 saturated cores, 336 of 15,517 windows of tunnels that no fault
had touched exceeded 400 ms. Each was within 300 ms of a stall that one end had logged, and the heartbeat missed one: 589 ms, with a stall of 534 ms.
With 70 processes and no stalls, 0 of 78,883 did.

### False uplink verdicts

The costs are the critical p99 in ms after branch uplinks fail, on 190 simulated gateways with one seed.

| The verdict also waits | Without, with | Result |
|---|---|---|
| For a timeout on each path before its flows move | 307, 452 | Rejected |
| For all six tested peers | 313, 352 | Rejected |
| For the four nearest | 313, 313 | Chosen. Two runs still failed: in seed 222 the site's hub was killed as the partition began, and seed 61 ran on busy cores |
| For 90 ms after a test that began late | 312, 324 | 9 false verdicts became 3 |
| For 208 ms if the suspected peer is overdue on another uplink too | 312, 312 | No effect |
| For 208 ms if the other uplinks have half as many overdue paths | 312, 314 | 9 and 6 became 0, and seed 222 passed once. A 60 ms spike each way still gave one in a mesh of seven sites |

The counts are from simulated flapping partitions with delay spikes of 50 ms. Neither alone gave a false verdict.

## The audit's own load

300 processes at 4 flows a second took 4.0 of 8 cores before the faults and 7.5 during them. The guess was that polling,
path listing and fault subprocesses mattered. Together they were under 0.5%.

| Cost | Before | After |
|---|---|---|
| The audit's process, 40% of it in the Go scheduler | 0.68 cores | 0.44 with one thread per 750 gateways; 0.35, with other seeds, once the client's stream needed no HTTP/2 |
| Three edits at once, which all gateways apply together | Nine times as many stalls just after them as before | Unchanged. Spacing them evenly made the soak easier, and a review reverted it |
| Reading a gateway's whole log at every scrape; scanning the record at every garbage collection | Grew with the length of a soak | Removed; not measured |
| Checking 20 minutes of faults at 300 processes, 1.1 GB | 91 s | 48 s |

Most of the load is the product's. In a simulated one-way split of 300 gateways, 58,000 packets a second became 149,000,
and the urgent ones rose from 270 to 84,000. Over half of those were hole punching towards dead peers.

## Faults of the audit and the lab

- **A late emulator.** The first stall detector was a goroutine that timed its own sleep. It read 0.0% while the
  emulator was 250 ms behind and dropped packets, because the scheduler favors a thread that mostly sleeps. That gave
  thousands of false violations of P4, P5 and P6. `up` now logs the lag, and the audit counts it as a stall. A small
  lab also got three emulator shards: ten hubs alone send about 18,000 packets a second. With 3,000 processes the loop that
  logs the lag was itself held up for 50 s, in which 12 million packets were dropped and 575 checks failed. The line now states its period.
- **Load.** At 4 flows a second per site, 300 processes left 8 cores no idle time, and gateways were stalled for 14% to
  32% of a run. The default became Veltora's 1.2. Runs with fewer gateways keep 4.
- **The first soak** shared an overloaded host and had no measurement of emulator lag. Each gateway stalled about 50
  times a minute and 96,000 flows failed over without a fault, so it said nothing about key rotation or timing. Its resource checks passed.
- **Rules that demanded more than is promised,** each changed after a violation and read by a second person: failover
  within 6 s for every priority (the documented hold is 20 s) and from a path that is only slow; a binding over a tunnel
  between two NATs before its hole is punched; and dwell on a path whose round trip exceeds 3 s.
- **Excuses that nobody counted.** The record is now checked with and without stalls. Seed 7, at 300 processes and 18% stalled,
  had no violation but 1,273 excused checks.
- **A heartbeat every 500 ms misses stalls of up to 750 ms,** and 100 ms is an outage. The gateways' own stall logs now excuse a
  peer's failover for 1 s, and their length in a latency sample or an open. They are the audited program's word, so they excuse nothing under P5 or P6.
- **`open_deadline` first allowed 4.35 s for every open.** That limit is for the first answer, after which a flow can wait 2.5 s
  for an earlier default path, and still end as unreachable. It now applies only to a site that is cut off.
- **`failover` demanded a move that P5 forbids** (seed 10): a path with 5.9 s of added delay each way counted as silent
  until a whole round trip had passed, although its packets arrive after half of that.
- **Two new tests could not fail at first.** No gateway placed a flow on a slow path for the first `sla_verdict` mutant to
  mislabel. And a short `herd` beat the conventional strategy fourfold even with pacing and spreading turned off.
- **Plain errors:** a close command sorted before an earlier move; isolation counted while a healed fault still held
  packets for 22 s; and no check for a crash, which a mutant that crashed by accident revealed.
- **A wrong exemption.** The audit briefly copied the checker's rule that a crash cancels a move. That hid both faults
  in the third row above.

## Review of the audit's allowances

Each was lowered in a recheck of over 20 stored runs.

| Allowance | Evidence | Result |
|---|---|---|
| 6 s for a critical failover | No violation at 4 s, 19 at 3 s | 5 s |
| 13 s of isolation before the default path | None at 11 s | 11 s |
| 5 s for an open to a healthy hub | The documented wait is 4 s | 4.35 s |
| 20 s more for a flow that is not critical | None at 3 s | Kept: it is documented, and a delay fault looks like a growing queue |
| 0.9 s for hole punching, 1 s after a restart, 2.5 s after a rebind | None at 0, 0 and 1.5 s | Kept: P6 counts from when the path delivers, and in simulation a tunnel takes up to 1.46 s to reopen |
| A round trip over 3 s counts as a failure | None without it | Kept: an owner that wakes or starts on such a path cannot tell it from a dead one |

## Review of the checker's changed rules

| Rule | Against the design |
|---|---|
| P3 counts from one link's onset | As strict |
| A rebooted replica is not part of the final quorum | As strict. The audit heals every fault and then reads the whole history |
| A reachable replica does not forbid the unchecked default path | As strict: P4 says "heard nobody" |
| A rolled-back gateway may be confirmed by sources that all lag | As the design, but weaker than "never moves back". A stated limit |
| A step in delay counts as a failure | Weaker. The threshold was 1 s, below the gateway's own 1.1 s, and was raised to that. It now also counts if the fault ends sooner. A stated limit |
| The return to an older path after the owner's crash is no change | Weaker. A stated limit |
| A peer behind over 3 s of delay is unreachable; a peer first heard in the last 3 s is no contact; one instant of isolation excuses a placement | Weaker than P4's 10 s of silence, which `unchecked_default` checks |
| P6 counts from a restarted gateway's first packet, and a NAT is blocked until a packet passes | Weaker: a gateway that stays silent is excused. The audit allows a fixed 1 s and 2.5 s |
| An oversubscribed host ramps up the initial flows | Changes no rule, but such a run says nothing about the cold burst |

## Hub CPU after the last fixes

`BenchmarkHub`, alternating, before and after the fixes to bindings and verdicts: 22.2, 29.6 and 22.8% against 24.0, 21.2 and 42.1% on one
machine, and 31.4, 30.4 and 29.0% against 34.6, 30.8 and 34.2% on another. Five of six pairs rose, which suggested a cost of a tenth. That was noise: eight
alternating pairs on a quiet host gave medians of 22.6% (21.8 to 26.2) before and 21.7% (20.8 to 25.4) after, with the smaller live heap.

## A false uplink verdict after a trunk failure

On `3d875ce` the soak passed its resource checks, but had one `failure_verdict` violation in 97,567. The three runs at 3,000 were
first inconclusive, with 30 to 46% of the CPU time stolen by the host; repeated, they were conclusive. Neither set had a violation.

A region's trunk had failed 0.9 s earlier. The branch's uplink check tested the first tunnel to each peer. For the regional hub
that was the one to another carrier, which crosses the trunk, and not the working one. The verdict was reversed after 18 ms, but had moved a flow.

| Option | Result, with seven simulated gateways |
|---|---|
| Prefer tunnels that cross no trunk, for each peer and among peers | Fixes this case. But it gives a false verdict in 3 of 5 runs if that tunnel's remote uplink is among the failed, and one slow peer in the region delays a true verdict from 260 to 510 ms |
| Test all tunnels to the six peers, and the fastest that crosses no trunk, without waiting for them (`84358cb`) | No false verdict in either case, and 260 ms |

That again covered only the case at hand. A review found that it had also made the verdict wait for each peer's fastest tunnel instead of its first, so
the failure of a faster carrier now gave up to 8 false verdicts in 10. The kind of fault is that all awaited tunnels share one remote link.

| Option, simulated | Result |
|---|---|
| Wait for each of the nearest peers' slowest tunnel (chosen) | Fixes the carrier case. Alone, it left `uplink-failure` and `trunk-failure` unchanged at scale 0.2 |
| Also wait for the fastest tunnel outside each failure domain of the nearest (chosen) | With one remote fault and a single distant peer left, 25 of 25 false verdicts became 0. The first form, alone, moved the critical median of `uplink-failure` by -4 to +2 ms and its p99 by -3 to +61 ms |
| Three domains: local trunk, remote region, remote carrier | A second review found the fourth: a remote trunk whose region has another carrier |
| One request on such a tunnel | One lost packet gave the verdict in 5 of 5 runs. Waiting two timeouts doubles the delay; three requests at once cost no time (chosen) |
| Wait for all tunnels to the peers that have the fastest ones | Not built: one hub's satellite uplink would delay the verdicts of all its branches |

The price falls on a branch with few peers, one of which has a 900 ms uplink: its verdict takes 1.0 to 1.1 s instead of 160 to 290 ms. Its critical flow
moved at most 30 ms later, on the path's own verdict. When five peers and the faster uplink of a sixth fail together, and the last tunnel is 80 or 150 ms slower
each way, 3 of 10 runs still give a false verdict. The next step would be to move no flow from a path until one of its own probes is missed.

## Silence that was only the probe interval

The change above shifted the timing of simulated seed 350, which then broke P5. The fault was older. An uplink got 756 ms of inbound delay, and its
gateway announced a verdict. A peer had just moved a flow onto a path to it, and counted the path as silent from that notice, because "both ends send requests from now on".
But the binding was among the delayed packets, so the other end had no reason to send before its next routine probe. The path was `failed` after 614 ms.

The first fix changed only the check that an uplink verdict starts. But an owner also expects probes at a rate that it has only requested, so
the rule now covers every check: silence counts from the probe that the peer announced. Seeds 1 to 1,500 then passed.

| Slowest `failed` verdict after the peer's uplink fails, of 10 simulated | Before | After |
|---|---|---|
| Settled critical flow | 770 ms | 770 ms |
| Settled other flow | 1.14 s | 1.42 s |
| New critical flow | 1.10 s | 1.53 s |

Only flows within their dwell time wait for that verdict. Three versions of the regression test passed on the old code: the other end's uplink check
must not include the owner, or its requests end the silence.

## The final pass

On `61516fb`, 20 seeds at 300 processes, three at 3,000 and the soak ran 37,959,033 checks with no violation. Stalls excused 7,528.
Seed 1 at 3,000 was first inconclusive (89% stalled, 3,018 excused checks, no violation) while the host stole 19 to 32% of the CPU time, and was repeated once.
Seed 3 had been inconclusive twice on `84358cb` for the same reason.

The last two faults were found by a review and by a shift in timing, after all 20 seeds and 500 simulated ones had passed. A clean pass shows that
such faults are rare in these schedules, not that none remains.

## The demo on two cores

With its minimum of 24 branches, `make demo` on two cores was not valid in 2 of 3 runs: the emulator lagged during the cold start. One run of
`84358cb` failed too. With 12 branches, 4 of 4 runs were valid, with at most 0.07% of packets late, so that became the minimum.

## Violations of build A

Five seeds with 70 real processes had violations. Their records were not kept, so four were run again, on a loaded machine.

| Check | At fault | Cause |
|---|---|---|
| `default_path` | The audit | An isolated gateway refused flows after stalls too short for the audit's own samples, as P4 demands. Such a check is now undecided |
| `failure_verdict` | The audit | The flow's second path had failed, which P5 accepts |
| `owner_dwell`, `peer_dwell` | Probably the gateway | Each "previous move" is at a restart, when a stream [hid second paths](mixed-releases.md#testing-with-the-released-binaries). It did not recur with that fixed |
| `lost_disk`, `version_order` | The gateway | With a flow's site silent, it restored the stale binding of a former site under that binding's version. That is now a decision. If the path has no round trip after 2.5 s, the flow is still restored there, and then fails over |
| `failover` | Not established | Flows stayed on dead relayed paths for over 3 s. The check does not subtract the owner's short stalls |

## An offer of another site

`peer_dwell` failed in 3 of 6 runs of the audit's own test. The offer of another site is a binding there, and new decisions replaced its paths
three times in 330 ms. Since build B no other offer replaces it for 1.1 s, and 22 of 22 runs had no violation.

Builds A and B are development builds after release 0.2, whose changes the history combines in `5ccd30b`.

## Combined faults with real packets

The audit above uses the Flow API, so it sees no packet. Each real-packet test has one feature and one fault. Segments, clusters, breakout and repair had never met.

**Method.** The check is model-made, and was written from the promises and the guide by a model that had written none of the product.
Ten real gateways have three segments with equal addresses, a cluster of three, a shared service, learned routes, breakout, a one-way denial and lossy lines.
152 UDP and TCP flows of both IP versions send messages with a number and a CRC, and the hosts record each sending, delivery and reply. Packet sockets search every LAN and the underlay for their markers.

`TestPromisesUnderCombinedFaults` overlaps two or three of 22 kinds of faults and edits, and then undoes them. `TestNoLeakOfAnyFeatureUnderHostFaults` accumulates the
[faults of hosts](random-capture.md) instead. `audit/check.sh DIRECTORY` runs both, the earlier captures and the audit above.

| Promise | Source | What the record must show |
|---|---|---|
| P1 to P6, `failover`, `service_affinity` | Brief, promises | The audit above, on real processes |
| `failover` | Promises | A flow that had a path gets a reply at least every 3.5 s, or 6.5 s if it must change its site |
| `confidentiality` | Promises | No marker in the underlay, but those of permitted Internet traffic |
| `isolation` | Promises | Each message and each marker reaches only its own segment, with its sender's address, or a shared service that a policy allows |
| Denials | Promises, policies | No denied message arrives, at any time. A new denial holds 100 ms after either end has logged its version |
| `routes` | Promises, routes | After a withdrawal, flows reach the other site, also during a split |
| Copies and repair deliver a packet once | Policies | No corrupt message, and no duplicate unless a cluster is an end |
| A restart, an edit or a member's loss resets no connection | Operations, data center | No reset, unless a connection changes its site or its public address |
| A gateway undoes changes of its host, and returns from a reboot, a lost disk and new hardware | Host routing, rollout | Every flow has a reply within 20 s of the last fault |
| Edits resume | P1, P2 | A last edit reaches every gateway |

It does not see paths, so P3 to P6 rest on the audit above and on the lab. Its router follows the exported routes in place of BIRD. It has no learned domain, and no hub's default route beside a reboot.
With two LANs of one gateway swapped in its settings, it reports the crossing packets within one fault.

### Findings

| Combination | What happened | Now |
|---|---|---|
| Breakout, and a reboot, new hardware or a first policy | A UDP flow that sent while no gateway ran was tracked without an uplink, and stayed so for as long as it sent | Connections without an uplink, a hub or a reply are decided again. `TestBreakoutFlowsOutlastAReboot` |
| Breakout and a reboot | TCP stalled until its timeout | It breaks out again, and continues or is reset. The same test |
| Breakout, a denial and a stopped gateway | **The denied host's packets followed the host's own routes**, and that flow then outlasted the start | The guard drops what no process has judged. `TestDeniedHostReachesNoInternetWhileItsGatewayIsDown` |
| Breakout and a new denial | Connections passed for up to 0.4 s more, while the kernel's table was read | `TestDenialAppliesToTheNextPacketOfAConnection` |
| Breakout, a failed uplink and a restart | The failover took 3.9 s | `TestUplinkThatIsSilentSinceTheStartFailsWithinTheFailoverTime` |
| Segments and a replaced or flushed table | By reading: a segment's packets were tracked in the default zone meanwhile | Both tables set the zone, and drop until they can. It has no test of its own |
| A shared service and reboots | A UDP flow had an unknown initiator, and the isolation denied it | `TestFlowToASharedServiceOutlastsTheRebootOfBothEnds` |
| A segment and a member's crash | **Its exported routes stayed**, so the router kept using the dead member | `TestSegmentsImportAndExportTheirOwnRoutes` |
| A segment and a member's LAN | **Peers kept sending to a member that had lost that segment's LAN** | `TestMemberThatLosesTheLANOfASegmentYieldsToTheOthers` |
| A shared service and a member's reboot | A flow hid another segment's with the same tuple | [Bug 1060](bug-1060-shared-tuple.md) |

Four more are limits that the guide did not state. It does now, and the check excuses exactly these:

- A member that has lost its LAN keeps the flows that are within their dwell time, as P5 demands.
- A member drops the replies from a learned prefix that only the other members announce.
- Under a one-way denial, UDP replies that reach another member than the router uses are dropped.
- A new machine enforces no denial on the host's own routes until its gateway has run.

**One is unexplained.** In one episode, with a failed uplink at the client, a restart in place at the server and an edit, two calls each had seven or eight duplicates within 0.3 s.
About 25 further episodes with a restart in place, beside loss or a failed uplink, had none. So it has no test.

A variant without the features of level 5 ran four of the ten gateways on release 0.3, and upgraded and downgraded them among the faults and edits. Its 42 episodes had no violation.
Four UDP flows under the one-way denial never started there, as the guide says of the first minute after a boot.

### The repeat after the last fixes

`audit/check.sh` ran at `d02ba40c`, with seeds that no earlier run of the combined faults had. Other work loaded its 14 cores, to a load average of 160 on 32. **It did not pass whole.**

| Check | Runs | Result |
|---|---|---|
| Combined faults | 4, with 105 episodes and 2.9 million messages | No cleartext, no crossing, and no denied, corrupt or duplicated message. No late failover. **One reset**, in seed 102 |
| Faults of hosts, with every feature | 2, with 653 faults | No leak |
| The earlier captures | 2 seeds each | No leak |
| The Flow API, 41 processes | Seeds 101 and 102 | The mean gateway was stalled for 27% and 37% of the time. Both have undecided checks, and **seed 102 has one violation of `failover`** |
| The same, on five cores each, without a stall | Seeds 101 and 102 | No violation, and no undecided check |

**The reset** was of a TCP connection to the shared service. A member took 0.3 s to restart in place, and the client's gateway left it on suspicion, as P5 permits.
Each member masquerades such a connection with its own address, so any change of member resets it. The guide said that members translate no address, and needs this limit.
The check still reports it. A fix needs one address and one table of connections for all members, or a site's `failover_delay` between the members for such a service. Neither was built.

**In the violation,** the path was `down` 2.6 s before it had failed, and the owner logged four stalls of 0.8 s in all between the two. The promise subtracts the owner's pauses, and the audit only those that it injects.
That probably explains it, but the fault's exact start was not read from the record.

A model's review of the fixes found that an unanswered one-way flow left a working hub when an uplink returned. `TestUnansweredFlowIsDecidedAgainUnlessItPassesAHub` covers that fix, which the repeat includes.

### Bugs 6, 395 and 555

Each is closed, and its tests run in CI: `TestDeniedConnectionThatBothGatewaysForgotIsReset` and `TestDenialEndsAUDPFlowThatBothGatewaysForgot` with real packets of both IP versions,
and the three `TestVersionsPassRelays` tests in virtual time. The last have no real packets, because the bug was in the spread of versions.

### A large inventory

`BenchmarkLargeInventory` has 10,000 sites and 100,000 prefixes. These are real packets on virtual Intel Xeon cores, with three edits and restarts for each column, at `9412f11a`.

| | Target | One core | Two cores |
|---|--:|--:|--:|
| A prefix edit applies (ms) | 100 | 26 to 38 | 25 to 39 |
| A restarted gateway forwards (ms) | 1,000 | 315 to 769 | 160 to 234 |
| Peak memory (MB) | 150 | 72 to 105 | 77 to 96 |
| **A call's worst round trip during the edit (ms)** | **5** | **15 to 26** | **3.3 to 9.1** |

A profile of the branch showed 70 to 80 ms of CPU time around an edit. Of those, 22 to 25 compared all routes of two versions, for a table that holds only those within the local prefixes.
Without that comparison, the call's worst round trip on one core fell from a median of 24 ms (18 to 32) to 11 (5.4 to 24), in eight edits each, in alternating runs.

**What stands in the way of 5 ms:** `Config.Apply` still takes 15 ms without a pause, of which 11 encode and hash the inventory twice, and the guard's pass takes 10 to 13.
With one processor, the Go runtime looks at the network only every 10 ms meanwhile. [A second processor](declared-guard.md#what-stands-in-the-way) costs throughput, and two real cores still miss the target in two of three edits.
Hashing once would save about 5 ms, and hashing by parts 11. Neither was built, because the pass alone exceeds the target.
