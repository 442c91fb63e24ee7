# Review of the checker's changes

A model that wrote neither the product nor these rules read each change in [strict-checkers.md](strict-checkers.md) against the contract.
It did not run the seeds again, and changed no rule.

| Change | Verdict |
|---|---|
| P5 after a restart (seed 85) | Kept. The new process can complete no round trip for 1.1 s, which is the contract's wording. The downtime does not count |
| P4 across a pause (seeds 23, 307) | Kept. P4 bounds the age at the decision, and the destination's binding proves that the decision preceded the pause |
| P3 and a NAT (seed 51) | Kept. A mapping lasts 30 s and the rule assumes 10 s, so it can call a gateway isolated too early. Such a placement must still pass P4's rule that the gateway heard nobody for 10 s |
| P5 at a site that missed a close (seed 198) | Kept. P5 names the flow's current path, which is the source's |
| P5 for a pair: a path that was dropped in the last 3 s permits a change | Kept. It must itself have failed, and permits only one change |
| `failover` skips a paused second path | Kept. It carries none of the flow's packets |

## Where the checkers demand less than the contract

- `failover` and `service_affinity` ignore a path into a NAT that has been idle for 10 s, although hole punching could open it, and one that loses over half of its round trips.
- The audit assumes that a congested link may have failed, so only the lab's checker judges P5 and P6 on one.

## A wrong guess

The audit first let one site in four decline second paths, and found 95 violations of P6 in four seeds, all at those sites. Keeping a peer's
refusal across its restart left 90. The lab's own stream also declares support, so the audit cannot decline for a site. All its clients now agree.
