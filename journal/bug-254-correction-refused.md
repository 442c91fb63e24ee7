# Bug 254: the proof of reachability blocks a correction

**Found by** a tester of the recent fixes (a model).

**Symptom.** With a replica down, wrong endpoints of others could be neither reverted nor corrected, although edits committed.

**Cause.** The proof of bug 8 dropped every replica that the edit readdressed.

**Fix.** It judges uplinks: one counts if the edit leaves it alone, or gives it the endpoint from which it is heard. The replicas' reports carry a hash of that source.
A first version also counted a replica that gained an uplink, or whose other uplink took the same endpoint. Either can keep the proven uplink from binding after a restart, so such a replica does not count.

An uplink that loses its NAT flag counts too, if it is heard at its endpoint (`TestNATFlagOfNeededReplicaIsReverted`).

**Open.** A change of every working uplink of a needed replica to an endpoint or a carrier on which nobody hears it waits for a fourth replica, also as a revert. The leader logs that; `replica status` does not show it.
Take two meshes with two replicas down, in one of which a firewall has closed the third's former ports. No packet uses those ports, so all gateways have the same inputs.
The revert is due in one, and ends all edits in the other, which is bug 8. The contract forbids the second, and a postponed revert loses nothing.
Probing the former endpoint first would tell them apart where the gateway can bind both; that was not tried. Expected failure: `TestEndpointsOfNeededReplicaAreRevertedToUnheardOnes`.

**Cost.** A heartbeat response grows by 5 to 21 bytes for each site that it lists.

**Tests.** `TestWrongEndpointIsCorrectedWithTwoOtherReplicasDown`, and `TestOneUplinkOfNeededReplicaChangesWhileItsOtherIsProven`, which was an expected failure.
