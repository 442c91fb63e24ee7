# Retries and promised waits in the report

## Problem

Most avoidable time in scenarios with process faults was nothing that a gateway could avoid. A flow that was refused once counted as
`refused` for its whole planned life, although a real client tries again. A flow also counted while it waited for its service's
`failover_delay`, which the promise of service affinity demands.

## Design

Each attempt is a flow of its own in the history, with its own tuple, and names the attempt before it. The checker then judges every placement
and every dwell time without a special case, and a late binding of one attempt cannot be taken for the next one's. The metrics join the attempts.
Reusing one flow number would have needed a reset in every check.

## Effect on the figures

**None of this is a gain of the gateway.** The gateway is that of commit 994bce0 in every column. Simulated, 162 gateways, seed 1,
no data plane and no CPU time. The middle column judges the first column's histories again.

| Avoidable time, critical / all flows, in % | Before | Waits apart | And retries |
|---|---|---|---|
| `split` | 1.675 / 3.723 | 1.637 / 3.713 | 0.169 / 0.354 |
| `process-faults` | 1.460 / 1.460 | 0.280 / 1.128 | 0.204 / 0.148 |
| `dark-datacenter` | 0.537 / 0.288 | 0.098 / 0.164 | 0.039 / 0.018 |
| `last-uplink` | 0.018 / 0.064 | 0.018 / 0.064 | 0.018 / 0.043 |
| `uplink-failure` | 0.039 / 0.049 | 0.039 / 0.049 | 0.039 / 0.049 |

The waits were all for `failover_delay`; none of these runs had a lost disk without a quorum. The worst event's critical p99 recovery
did not change in any scenario, because recovery time includes the waits.

[CPU time](simulated-cpu.md) and the [data plane](modelled-data-plane.md) have their own figures.

## Goodput of elastic flows

An elastic flow's rate exists only inside the link model's allocation. Repeating that allocation in the report would need every input of the run,
control traffic and varying capacities included. Instead a link's state records how far flows back off at it, and a flow's share is the lowest on its path.
