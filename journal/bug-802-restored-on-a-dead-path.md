# Bug 802: a flow that is restored on a dead path fails over late if its alternative fails too

**Found by** random seed 810240, in which the flow reached a working relay after 3.2 s.

**How it shows.** A gateway reboots, and a site's answer through a relay restores a flow on a path that is dead. The relayed path fails within the next 2 s.
In the directed test the flow first moves to that path, and reaches a working one 4.7 s after its restoration. In the seed it moves once.

**Cause.** Two things. A restored path counted as unknown for 1.7 s after its first flow, although its deadline counts from the gateway's start, so nothing tested a target until 0.2 s before the move.
And when the target failed, the other alternatives kept their earlier round trips, and were tested one at a time as each became the target. The deadline put the flow on whichever had its turn.

| Change | The flow reaches cellular after |
|---|--:|
| None | 4.7 s |
| The path is unknown only until 1.1 s before its deadline | 4.7 s, over another dead path |
| Also: once an alternative stops, all others need a round trip after its last one | 2.0 s |

The second rule applies to every failover. Keeping the target of each dwelling flow fresh from its first overdue request, in place of the first rule, did not fix the test alone either.

**Test.** `TestFlowThatIsRestoredOnADeadPathAvoidsARelayedPathThatFailsMeanwhile`.
