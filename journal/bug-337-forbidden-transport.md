# Bug 337: a flow stayed on a forbidden transport while its site had no permitted path (partly open)

**Found by** a tester of the routing core (a model), on real processes. 70 s after the edit the flow was still there, although new flows reached another site of its service.

**Cause.** Only a path that was down led to a change of site.

**Fix.** A flow to a service searches for a permitted path to its site. After `failover_delay` plus 3 s without one, and outside its dwell time, it takes another site.
`TestFlowLeavesASiteWithoutAPermittedPath` failed without the fix.

**Open: no permitted path to any site delivers.** The flow stays, and leaves when one answers. The gateway has three choices, and each breaks a promise or its check:

| Choice | What it breaks |
|---|---|
| Stay | Every leg obeys `transports` |
| Move to a permitted path | P3: that path has failed. P4's move to the default path is exempt only if none of the flow's paths answered for 10 s, and its own does |
| End the flow | P4, as the lab checks it: a gateway never drops an existing flow because paths do not answer |

**Failed attempt** (the commit "Try ending a flow that has had no permitted path for 10 s", and its revert). The flow left the forbidden transport. But a simulation of 70 gateways, with one region's private lines down
and a policy restricted to them, then had 41 violations of P4, against none without it.

This is no proof. The last row is the weakest of the three: the promise says "for lack of measurements", so a policy could be read as another reason. That reading needs a new exemption in the checker.
An operator who wants the flow ended can deny it. `TestFlowWithoutAnyPermittedPathIsExpectedToStayOnAForbiddenOne` is the expected failure.
