# Bug 272: a denied UDP flow resumed after a pair's switchover

**Found by** a tester of the forwarder's fixes (a model).

**Symptom.** After the master was killed, a flow that a denial had ended passed in both directions, in 4 of 16 runs.

**Cause.** The master's close reached the branch before the version did. The branch forgot the initiator, and the responder's next packet opened an allowed flow.

**Fix.** A gateway keeps the initiator of an active flow for 30 to 60 s after its binding closes.

**Tests.** `TestLaggingEndCutsOffAFlowThatItsOwnerClosedFirst` failed without the fix.
