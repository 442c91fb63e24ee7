# Bug 254: the proof of reachability blocks a correction

**Found by** a tester of the recent fixes (a model).

**Symptom.** With a replica down, wrong endpoints of others could be neither reverted nor corrected, although edits committed.

**Cause.** The proof of bug 8 dropped every replica that the edit readdressed.

**Fix.** It judges uplinks: one counts if the edit leaves it alone, or gives it the endpoint from which it is heard. The replicas' reports carry a hash of that source.
A first version also counted a replica that gained an uplink, or whose other uplink took the same endpoint. Either can keep the proven uplink from binding after a restart, so such a replica does not count.

An uplink that loses its NAT flag counts too, if it is heard at its endpoint (`TestNATFlagOfNeededReplicaIsReverted`).

**Probing.** While a change of its site awaits confirmation, a replica also binds each uplink's former endpoint, and sends endpoint probes from there, which move no tunnel (`daemon/revert_probe.go`).
The endpoint counts as heard while all tunnels of that uplink answer. On real processes with two replicas down, the revert then committed.
With the former ports blocked in either direction it waited, and edits still committed after a restart of all three. `replica status` shows a postponed revert in the leader's row.

**Given up.** A change of every working uplink of a needed replica waits for a fourth replica if no packet can test it first: the endpoint cannot be bound beside the present one,
or a peer runs release 0.2, which has no such probe.
Take two meshes with two replicas down, in one of which a firewall blocks that endpoint. No packet uses it, so all gateways have the same inputs.
The change is due in one, and ends all edits in the other, which is bug 8. The contract forbids the second, and a refusal or a postponed revert loses nothing.
Expected failure: `TestEndpointsOfNeededReplicaAreRevertedToUnheardOnes`.

**Manual edits are refused.** An edit that moves every working uplink of a needed replica to an unheard endpoint or carrier is unsafe, and its refusal names the cause. With two or more uplinks the operator moves one at a time,
which `TestEndpointsOfNeededReplicaMoveOneAtATime` shows for endpoints with two replicas down. A replica with one uplink needs a fourth replica. Probing before the commit could lift that, and was not tried.

**Cost.** A heartbeat response grows by 5 to 21 bytes for each site that it lists. While such a change is unconfirmed, the replica holds the former ports, and sends four probes a second on each tunnel to a replica or its home relay.

**Tests.** `TestWrongEndpointIsCorrectedWithTwoOtherReplicasDown`, `TestOneUplinkOfNeededReplicaChangesWhileItsOtherIsProven`, `TestEndpointsOfNeededReplicaAreRevertedToProbedOnes` and `TestEndpointProbeIsEchoedAndMovesNoTunnel`.
