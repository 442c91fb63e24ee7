# Bug 254: the proof of reachability blocks a correction

**Found by** a tester of the recent fixes (a model).

**Symptom.** With a replica down, wrong endpoints of others could be neither reverted nor corrected, although edits committed.

**Cause.** The proof dropped every replica that the edit readdressed.

**Open, no time.** A proof that judges single uplinks, and counts one that the edit gives the endpoint from which it is heard, passed its own tests.
It enlarges every heartbeat response, and the seeded simulations were not run with it, so it is not included.

**Tests.** Expected failure: `TestOneUplinkOfNeededReplicaChangesWhileItsOtherIsProven`.
