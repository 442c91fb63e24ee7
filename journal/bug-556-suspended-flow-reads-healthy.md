# Bug 556: a suspended call counts as within its SLA

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** An edit forbade a call's transport while no permitted path delivered. The call lost every packet, but `history`, `fleet`, `events`, `explain` and `out_of_sla_flow_seconds_total` showed a healthy flow.

**Cause.** All of them judged the flow's path, which was alive, and none read the suspension.

**Fix.** A suspended flow that sends has the breach `suspended`, at both ends. The path keeps its measured quality and gets no downtime, and no location is blamed. `explain` names the state.
A suspended flow without packets is not counted: it does not expire, so a call that has ended would otherwise stay out of SLA until the repair.

The same mistake was in a gateway that is catching up: it passes no packet, and recorded its inbound flows as within their SLA. It now samples no flow. The other end is [bug 610](bug-610-call-to-a-site-that-catches-up.md).

**Cost.** A new bit in the history's stored breaches, for which an earlier release shows no name. `CountFlowsBySLA` visits each flow of a group whose path is forbidden.

**Not changed.** A suspended flow's rate still counts as load on its uplink. Routing reads that figure too.

**Tests.** `TestSuspendedCallIsOutOfSLAAtBothEnds`, `TestCallToASiteThatCatchesUpIsNotWithinItsSLA` and `TestExplanationAndHistoryNameASuspension` fail without the fix. The tester's script passes.
