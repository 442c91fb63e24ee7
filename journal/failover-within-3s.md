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

## Second pass

On `af0c3b9`, 14 of seeds 1 to 500 still had a violation. Seeds 15, 129 and 181 appeared once the first fixes had shifted the packets.

| Seed | Cause | Change |
|---|---|---|
| 379 | A relay with a live private leg hid its metered one, from a policy that forbids private links | The query names the forbidden transports |
| 101, 403 | The timeout was an outdated round trip of 4 s, or of 12 s after a relay's pause, and so slow a path could never be `failed` | It can. The wait for `down`, and for `failed` if nothing arrives, is at most 2 s |
| 214 | A move to a silent site stayed pending for 2 s after the flow's own site had returned | It is reverted after one poll |
| 272 | The verdict `failed` lapsed for 0.6 s of every 2.1 s while it was tested again | The next test starts before it lapses |
| 429 | After a restart, a path that was dead outbound failed only after 2.9 s | 2 s. After a pause it remains 2.9 s |
| 15 | First requests on idle paths need no token but took one, which drained the reserve of the paths with flows | They take none from the reserve |
| 213 (P5) | The blackhole test failed a path on which 30% of the packets were held for 12 s, presumably its one burst of padding | Padding continues until the verdict |
| 129, 181 (P5) | A paused site replayed a move and its reversal from its socket buffer | It drops updates that waited for 1 s |
| 145, 273, 420 | On round trips of 350 to 900 ms, the timeout, the search, the pacing and the binding ran in series | The search starts, and pacing ends, by the time that is left. A small failover's binding also takes a second live path |
| 145, 492 | A search for a better path took the rounds of a blocked one, and trusted idle tunnels that had died with the flow's path | Blocked takes precedence, and tests those tunnels |

The last row and the binding's second path have no directed test. One that was written for the last row showed no gain (1.97 s against 1.99 s), because the wait for a better path dominated it.
Four families of the suite (40 gateways, 6 seeds) had 1.04 [0.98, 1.09] times the avoidable critical time, and 0.99 [0.97, 1.02] times that of all flows.

Failing a one-way path after 2 s after a pause too was tried, and broke the dwell time on paths that had become slow during the pause.

## What is left

- **Slow remaining paths** (seeds 145, 272, 273). With round trips of 350 to 900 ms, or a second fault during the move, flows still leave after 3 s.
  Testing relayed paths without waiting for the relay's report would save a round trip, but multiplies the probes to a dead site. It was not tried.
- **A service's site that returns briefly** (seed 285: 137 ms; seed 115: about 340 ms, through one relay) is missed. No probe rate sees every return, and the promise has no floor.
- **Both ends restart** (seed 270). The only binding left is a stale one at the site that the flow had left, and nothing shows that it is stale.
- **Both ends pause with a move in flight** (seed 403, P4). The decision was fresh, but it takes effect 12 s later.
- **A deep buffer that fills within about 200 ms** (`bufferbloat` seed 7, without rate control) silences a path for 1.5 s, and flows leave it within their dwell time.
- **Many lossy paths with flows** (seed 15) still exhaust the probe budget among themselves, so a failure's test waits for tokens.
- **Not traced:** seeds 295 and 396 (`failover`, 3.003 and 3.49 s), and seed 361 (P3), in which a reopened flow seems to take its handed-back path although that had died.

After this pass, these of seeds 1 to 500 had a violation, with second paths enabled: 15, 115, 145, 270, 272, 273, 285, 295, 361, 396, 492. Seeds 121 to 300 ran before the change for seed 15.
