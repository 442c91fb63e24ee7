# Bug 543: new flows start on a dead line when its failure changes direction

**Found by** a tester (a model), on real processes.

**Symptom.** An uplink failed inbound, 5 s later outbound too, and 0.2 s after that the inbound fault ended. All waiting opens were placed on it, although it never delivered in both directions at once.

**Cause.** The peer held the echo of a probe from before the outbound fault, and delivered it after the inbound one. That counted as a round trip, and made the path ready.

**Fix.** A new flow, and its second path, do not rely on a held echo that ended an outage. They need an immediate answer, or a round trip that began after it.
Existing flows still do, because a failover has no time for another round trip, and a failed path remains one that they can leave.

**A regression.** The first fix doubted every echo that was held for over 20 ms. A restarted hub holds all for longer, so first flows passed over its default path (suite family `dark-datacenter`, seed 6).
The limit is now three ticks, and none applies to a peer that is late or has just restarted. `TestReplyOfABusyPeerConfirmsARecovery` covers that.
A path with a round trip under 300 ms has time for another one, so it now always needs it. A change of direction within about 150 ms
of the last probe on a slower path, or at such a peer, still makes the path ready until its next test. That keeps P3's construction, because a round trip has completed.

**Cost.** The first flows after such a recovery can wait one more round trip.

**Tests.** `TestNoFlowStartsOnALineWhoseFailureChangesDirection` failed without the fix. `TestWaitingFlowStartsSoonAfterAnInboundFailureEnds` is the control. The first includes a change of direction within 10 ms.

**Seen once afterwards,** by a tester (a model) on real processes at cda483a, in 341,540 checks: one such failure moved a call onto the dead line after 2.8 s, and two failovers ended after 3.06 and 3.07 s.
Their only alternative had a round trip of over 400 ms. None was reproduced.
