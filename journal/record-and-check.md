# Seven records of 24 gateways, and their checker's violations

A tester of flows (a model) ran `record-and-check` on 268be96 with seeds 2701 to 2707: 24 real processes for 200 s, under overlapping faults, edits and drains.
That script and its checker are an earlier tester's, and are not in this repository. It reported 1,931 violations, which another model then judged by the contract.
The emulator dropped packets in seeds 2703, 2706 and 2707, so those runs are invalid.

None of the 1,931 breaks a promise. A stricter query of the same records led to [bug 650](bug-650-removed-silent-site.md), and its fix to [bug 651](bug-651-no-search-for-a-removed-site.md).

| Kind | Count | Verdict | Reason |
|---|---|---|---|
| Service affinity | 1,499 | Checker | An edit had removed the site from the service. The checker asks only whether the site was reachable, although another of its checks demands that move |
| Failover in 3 s | 391 | Checker | Each concerns a second path that was paused, and so carried nothing. None remains if paused periods are left out, as in the [lab's checker](../docs/lab/promise-checks.md) |
| A flow returns on another path | 30 | Checker | The path had failed (27), or an edit had removed its uplink (3), while the owner was down. The checker looks for faults only before the crash. A restoration elsewhere is a decision, and passed the checks of one |
| A flow stays 40 s at a removed site | 4 | Checker | The owner had been revoked, and could reach no site. These are the stays of up to 100 s in seed 2707 |
| The same | 2 | Checker | After the dwell time, the policy permitted only an uplink that had failed. The checker does not ask whether another site was reachable |
| The same | 1 | Checker | The owner was cut off, and moved to the default path. That dwell time began with the acknowledgement 14 s later, and the flow left when it expired |
| A new flow on a drained uplink | 1 | Script | See below |
| A refusal after 2.63 s | 2 | Invalid run | Seed 2706, on an overloaded machine. The checker allows 2.6 s |
| `path_failed` without a fault | 1 | Invalid run | Seed 2707. The emulator dropped 1,891 packets in that second |

## The unused cellular tunnel

In seed 2704, shop-5 avoided its cellular tunnel to office-11 for 70 s, and put a flow on its own drained uplink. The script's first request was to drain `isp-a` of office-11, which it killed at that moment.
It took the broken call for a refusal, so it neither recorded nor ended the drain, which had been stored. Its random draws for that seed give this request, and other sites left that uplink with the reason `drain` long before the first recorded one.
Every tunnel between the two sites was therefore drained.

## Moves and restorations at a removed site

No new flow was placed at a site that the deciding version had removed, and no flow moved there from another site. But a flow that is still there prefers that site when its path fails, or is forbidden while no other site has answered,
and a restarted owner restores it there. That starts another dwell time, which the promises permit. Preferring another site was not tried: such an offer cannot be replaced for 1.1 s, which a failover may not have.

A removal takes effect at the path's next review, which is random with a mean of 1 s. The slowest such moves in these records took about 5 s.

## Reruns

Seeds 2701 and 2704 on 7ac9841, and 2705 with both fixes, were valid. They added two kinds.

| Kind | Count | Verdict | Reason |
|---|---|---|---|
| A flow returns on another path | 1 | Checker | It had the reason `lower_cost`, which fits an offer that the crash interrupted. A restart completes that |
| Service affinity and dwell time, at a restoration | 17 and 7 | Checker | The owner and the flow's site both lost their disks, so by the contract the flow is new again. A former site that had missed the close returned it, and it was restored there, in five cases at a removed site. The owner cannot tell that from a flow that never left |
