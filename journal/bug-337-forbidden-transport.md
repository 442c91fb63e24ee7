# Bug 337: a flow stayed on a forbidden transport while its site had no permitted path

**Found by** a tester of the routing core (a model), on real processes. 70 s after the edit the flow was still there, although new flows reached another site of its service.

**Cause.** Only a path that was down led to a change of site.

**Fix.** A flow to a service searches for a permitted path to its site. After `failover_delay` plus 3 s without one, and outside its dwell time, it takes another site.
`TestFlowLeavesASiteWithoutAPermittedPath` failed without the fix.

**No permitted path to any site delivers.** Each of the obvious choices breaks a promise or its check:

| Choice | What it breaks |
|---|---|
| Stay | Every leg obeys `transports` |
| Move to a permitted path | P3: that path has failed. P4's move to the default path is exempt only if none of the flow's paths answered for 10 s, and its own does |
| End the flow | P4, as the lab checks it: a gateway never drops an existing flow because paths do not answer |

**Failed attempt** (the commit "Try ending a flow that has had no permitted path for 10 s", and its revert). The flow left the forbidden transport. But a simulation of 70 gateways, with one region's private lines down
and a policy restricted to them, then had 41 violations of P4, against none without it.

**Second fix.** The flow is suspended 30 s after the edit, which is the dwell time that the promise excepts. It is neither moved nor dropped, but its binding has a flag, and the forwarders of both ends drop its packets.
It resumes with its ID when it moves, or when an edit permits its path. Flow API clients get `suspended` in the decision.

**Cost.** The flow loses its packets where it used to work. A data plane of the Flow API must obey the new field. The lab's modelled data plane ignores it.

**Given up: a site of release 0.2.** The owner's direction stops in any case. For the other, the owner controls only the binding and the rate reports, and each choice breaks a promise.
The functions are those of `a5dadaf`.

| The site holds | Result |
|---|---|
| A binding on the flow's path | `copyDecision` sends on it, whatever its policy permits |
| A binding with a reason that has no path, such as `shed` | `lacksDecision` discards the message, so the previous binding stays |
| A binding on another path | The ends differ for as long as the suspension lasts (P6). If the owner takes that path too, the flow moves to a path that has failed (P3) |
| No binding | `trackEntry` opens a flow of its own for the next reply, under the policy that the reply matches. The directions then follow two decisions (P6), and that policy may permit the same transport. A restart of the owner also loses the flow |
| A rate limit | It has a floor, and does not apply to priorities 0 and 1 |

**Test.** `TestFlowWithoutAnyPermittedPathIsSuspended` replaces the expected failure, and `TestSuspendedFlowCarriesNoPacketInEitherDirection` checks the forwarder.
`TestSiteOfTheSecondReleaseSendsNoPacketOfASuspendedFlow` is the expected failure.

**Closed.** What remained needed release 0.2, which [no longer takes part in a mesh](wire-versions.md). Its expected failures are gone.
