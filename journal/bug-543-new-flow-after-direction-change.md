# Bug 543: new flows start on a dead line when its failure changes direction

**Found by** a tester (a model), on real processes.

**Symptom.** An uplink failed inbound, 5 s later outbound too, and 0.2 s after that the inbound fault ended. All waiting opens were placed on it, although it never delivered in both directions at once.

**Cause.** The peer held the echo of a probe from before the outbound fault, and delivered it after the inbound one. That counted as a round trip, and made the path ready.

**Fix.** A new flow, and its second path, do not rely on a held echo that ended an outage. They need an immediate answer, or a round trip that began after it.
Existing flows still do, because a failover has no time for another round trip, and a failed path remains one that they can leave.

**Cost.** The first flows after such a recovery can wait one more round trip.

**Tests.** `TestNoFlowStartsOnALineWhoseFailureChangesDirection` failed without the fix. `TestWaitingFlowStartsSoonAfterAnInboundFailureEnds` is the control.
