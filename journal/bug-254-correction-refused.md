# Bug 254: the proof of reachability blocks a correction

**Found by** a tester of the recent fixes (a model).

**Symptom.** With a replica down, wrong endpoints of others could be neither reverted nor corrected, although edits committed.

**Cause.** The proof of bug 8 dropped every replica that the edit readdressed.

**Fix.** It judges uplinks: one counts if the edit leaves it alone, or gives it the endpoint from which it is heard. The replicas' reports carry a hash of that source.
A first version also counted a replica that gained an uplink, or whose other uplink took the same endpoint. Either can keep the proven uplink from binding after a restart, so such a replica does not count.

A change of every working uplink of a needed replica to something that nobody has heard still waits for a fourth replica, also as a revert. That is bug 8 itself: nothing shows whether the new value works.

**Cost.** A heartbeat response grows by 5 to 21 bytes for each site that it lists.

**Tests.** `TestWrongEndpointIsCorrectedWithTwoOtherReplicasDown`, and `TestOneUplinkOfNeededReplicaChangesWhileItsOtherIsProven`, which was an expected failure.
