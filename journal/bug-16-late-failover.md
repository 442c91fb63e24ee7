# A failover exceeds 3 s

**Open only for loss that takes every request** (the last section). The limit of a failover now includes a failed path's round trip of over 1.1 s, and [one deadline](one-failure-deadline.md) has replaced the
mechanisms below. That closes the cases of packets in flight, held packets and the busy hub.

Testers of routing and an audit (models) found it. [The deadline](failover-deadline.md) and [offers](offers.md) address a dying target, pauses and congestion. Their tests were not run again without those fixes.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A region edit (4.9 to 5.4 s on real processes) | `Shard.SetConfig` discarded the detector | It keeps the detector if the uplinks are the same. The tester's script now measures 2.0 to 2.2 s, like its control | `TestRegionEditsDoNotRestartFailureDetection` |
| A relay's pause | `getVerdictDeadline` took the released packets for a second queue | A relayed path that is down already is excluded | `TestFailureDuringPauseOfRelayIsLeftInTime` |

Both tests were expected failures before. The fixes were first tried in 1ec06c3, and reverted for lack of time. This file used to blame them for a failure
of `make suite-check` (`cellular-failover`, 2.92 times the baseline). That was wrong: the same check failed with the same figure without them.

## Packets in flight

A sweep in virtual time showed that the fault was much wider than the old argument for giving up. A flow within its dwell time left a path with a
round trip of 1.5 s after 3.1 to 3.7 s, because a test spends one round trip on the miss and another on its timeouts. And the argument assumed that the peer has nothing to report, which is true only if the slow direction is the one that failed.

**Fix** (`probe/slow_path.go`). On a slow path a request leaves in every tick, so the 20 requests of a verdict are already in flight when the failure begins. From 1.4 s the owner also asks the peer,
on a faster path, which request it got last. That is a new message in wire version 3. The cost is 20 or 40 small packets a second and as many answers for each such path, within a budget.

| Worst time to leave, within the dwell time, simulated | Before | After |
|---|--:|--:|
| 750 ms each way, outbound fails | 3.13 s | 2.80 s |
| 1.8 s inbound, inbound fails | 4.20 s | 2.99 s |
| 1.8 s outbound, outbound fails | 4.33 s | 3.00 s |
| 1.2 s each way, outbound fails | 4.72 s | 2.82 s |
| 2.4 s inbound, both fail | 3.75 s | 2.82 s |

The tests are `TestDwellingFlowLeavesFailedSlowPathInTime` and `TestFlowOutsideDwellTimeLeavesFailedSlowPathInTime`. `TestSlowPathThatDeliversKeepsDwellingFlow` checks the other side.
The first version left out second paths, which random seed 510195 found (`TestFailedSlowSecondPathIsDownInTime`).

**Given up: a delay D of over 1.9 s in every direction that failed.** Proof, for a flow within its dwell time:

1. In execution A, the link drops every packet that enters it from T on. The flow must have left by T + 3 s.
2. In execution B, it delays each of them by a further s, where 3 s - D < s < 1.1 s. Such an s exists exactly if D > 1.9 s. Nothing is lost and no gap reaches 1.1 s, so P5 forbids a move.
3. In both, the receiver gets the earlier packets until T + D, and nothing more until after T + 3 s. No gateway has any other source of knowledge, so all behave alike until then.

The fix reaches D = 1.8 s; the other 0.1 s is one tick between requests, one between evaluations, and the scheduling margin. A flow outside its dwell time may move on suspicion, so for it the proof holds only
from D = 3 s, where A and an execution without any fault are alike. It leaves in time up to D = 2.4 s, because it waits for two lost requests and for the next path's answer, which P3 demands.
With eight lost requests that took up to 3.15 s (`TestFlowOutsideDwellTimeLeavesPathWithLongerDelayInTime`). The cost is that such a path with 2 to 10% of loss is `down` 12% more often. At 2.9 s the same change still took 3.3 s.
The expected failures are `TestFlowOutsideDwellTimeBehindLongDelayIsExpectedToMissFailover`,
`TestFailureBehindTwoSecondsOfDelayIsExpectedToMissFailover` and `TestFailureBehindLongDelayIsExpectedToMissFailover`.

## Packets that were held

In random seed 720062, a line held 30% of its packets for 5.4 s until a trunk on the path failed in the same direction. The peer counted them for another 1.3 s, and flows outside their dwell time left 19 ms late.
Rising counts without an echo are also what an overflowing queue shows, for which such flows [wait](bug-74-false-path-failures.md) on a saturated path.

**Open.** Ending that wait 2.7 s after the last round trip should fix it, but was not tried: it would bring back false failovers behind real queues, which are far more common than a line that reorders by seconds.
`TestPacketsHeldBeforeAFailureAreExpectedToProlongTheWaitForAQueue` is the expected failure.

## Budgets

**Fixed.** The requests used to stop on a metered uplink that was congested or had spent its daily bytes, towards a late peer, and beyond about five slow paths. Now only the rates that the two gateways advertise limit them.
The cost is 20 or 40 requests a second and as many answers on each such path with flows, beyond `metered_copies_per_day`. `TestFlowLeavesSlowPathWithoutDailyBudgetInTime` was an expected failure before.

**Given up: a hub that advertises a lower rate.** "Try sending a slow path's requests beyond the receiver's rate" made things worse. The runs were `two-datacenters` at `--scale 0.03 --hub-load 9000`,
with 750 ms added in each direction at one data center before its `mpls` line failed inbound (simulated, three seeds):

| | Within the rate | Beyond it |
|---|--:|--:|
| Peak backlog of the hub | 335, 354, 374 ms | 512, 688, 614 ms |
| Violations of `failover` | 34, 15, 22 | 32, 26, 24 |
| Violations of P5 and P6 | 2, 50, 6 | 18, 71, 31 |

At `--hub-load 3000` neither had a violation in one seed. `TestSlowPathToBusyGatewayIsExpectedToMissFailover` is the expected failure, and the attempt did not make it pass either.

## Lost first requests through a relay

In random seed 500168, the only alternative led through a relay and had bursts of loss. Its first requests got no answer, and the relay's next report omitted the leg, whose delay had just doubled.
The verdict on the old path had lapsed too. The flow left 0.49 s late. "Try testing a reported relayed path again in every round" did not make the seed pass.

**Fix.** For 3 s after a site returns, a relay reports its legs even while they miss packets, as lossy ones. The owner renews its verdict as soon as a leg is reported. That costs a few requests.
`TestFailoverWhoseFirstRequestsAreLostIsInTime` took 4.2 s before, and now at most 2.83 s.

**Given up: loss that takes every request.** A path delivers if half of its round trips complete. A gateway sends finitely many requests in 3 s, so there is such a path that loses just those,
and P3 forbids a move without an answer. `TestFailoverWhoseRequestsAreAllLostIsExpectedToBeLate` shows one. With 28% of independent loss in each direction, 100 seeds of the same test were in time.
