# Bug 414: a new flow skipped the idle tunnel that its policy ranks first

**Found by** a tester (a model), on real processes.

**How it showed.** With a data plane, 10% to 20% of the first flows with `prefer: broadband` started on MPLS.

**Cause.** An idle tunnel's last round trip is often too old for P3. The placement tested it for the next flow, and put this one on the best path that was ready.

**Fix.** The flow waits for that answer if the policy prefers the tunnel, or if the flow would otherwise move to it later. It waits for no tunnel slower than 0.7 s. **Cost:** such a flow starts one round trip later.
A tunnel that is only somewhat cheaper is still tested for the next flow, because every wait counts as time out of SLA.

**A mistake on the way.** The wait of a flow that arrives between two ticks is negative, so the first version held every flow until the next tick, which tripled the avoidable time of three suite families. Now their figures are unchanged.

**Test.** `TestNewFlowWaitsForAnIdleTunnelThatItsPolicyPrefers` failed without the fix.
