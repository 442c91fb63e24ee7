# Bug 350: a gateway of another mesh keeps a new mesh from starting

**Found by** a tester of the recent fixes (a model).

**Symptom.** One branch on the genesis file of an earlier `init` kept all five replicas `recovering`.

**Cause.** Until a group had formed, any packet with a wrong tag was evidence of a later version (bug 30), even an initiation that did not decrypt for this mesh.

**Fix.** An initiation counts only if it decrypts, and no other setup packet or version probe counts. Packets of a session from before the replica's start cannot be checked, and still delay a formation if their site or uplink is unknown. That ends with the session, after 6 minutes.

**Test.** `TestSiteOfAnotherMeshStopsNoEdit`.
Seen to fail with the fix disabled.
