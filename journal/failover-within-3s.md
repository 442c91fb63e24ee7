# A failover within 3 s

## Problem

With the lab's rules for `failover` and `service_affinity`, 14 of the simulated `random` seeds 1 to 320 broke the first and 4 the second.
Each cause below was found in a packet trace of the seed. Any change shifts every seed's packets, so the gain of one change alone was not measured.

## Causes and changes

| Seed | Cause | Change |
|---|---|---|
| 85 | The allowance for jitter was the range of 8 round trips, so a delay step that had ended left a timeout of 15 s | It is at most 250 ms |
| 401 | A group with one movable flow did not keep its path's failure confirmed, and the new test took 1.4 s | Any flow within its dwell time does, and a repeated test waits for no answer |
| 243, 401 | A move's first retransmission waited for a round trip of 500 ms on a path with 50% loss | A small failover repeats after 150 ms |
| 96 | The query to a relay took a path that had died with the flow's | A blocked search also rotates over the other live paths |
| 63 | The one relay with a leg was sampled every 6.4 s | A blocked search asks every relay that has a live tunnel, every 500 ms |
| 251, 305, 307 | Extra samples and repeated tests of dead paths spent the budget, and an alternative's test stopped after one lost request | Idle paths have a quarter of the budget, and a waiting test sends a request every 250 ms |
| 401 | A relayed path failed as flows moved to it, before the peer had announced a probe, and the miss showed after 1.7 s | A path that was idle is tested when it gets flows |
| 59 | A test that began for another reason ignored the silence that followed, on a round trip of 1.4 s | It adopts the silence, and a slow path's requests leave at once |
| 202 (P5) | After a spike had raised the timeout, the last request left too early to show the end of a gap of 850 ms | Requests continue until the silence is complete |
| 168, 251 (P6) | A move's retransmissions never took the path that the flow was still on | They do |
| 152 (P6) | A site restarted while its flows' move to another site was unacknowledged | The move is reverted at once |
| 188 (P6) | A restarted site drew the key ID of its previous session, and its confirmation was lost | Any packet that fails authentication in a silent session starts a handshake |

Before the change for seed 202, seeds 1 to 320 had 3 with a violation of `failover` (3.02, 3.03 and 3.46 s), 4 of `service_affinity`, 2 of P5 and 1 of P6.
A healthy branch's control traffic went from 159.5 to 160.0 kbit/s (simulated `veltora`, 70 gateways, 15 s, one seed).

## What failed

- **Leaving earlier for a slow target**, to leave its binding more time. In seed 243 the flows then took a path with 80% loss before the search had begun, and the
  move took 2.9 s. The search now starts without waiting for a slow path, and the deadline is unchanged.

## What is left

- A path with a round trip of 2 s (seed 101) needs 1.1 s of silence and a timeout before a flow may break its dwell time, which leaves no room for the move.
- A service's site that returns for 137 ms (seed 285) is still missed by some gateways, although they probe it every 100 ms while the budget allows.
- A source with an old disk restores a flow at the site that it had left, if the new site is unreachable (seed 270).
