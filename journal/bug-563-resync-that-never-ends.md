# Bug 563: a peer keeps reporting that it has flows to return

**Found by** a developer (a model), in random simulated seed 856016.

**Symptom.** A first flow of a restarted gateway got no decision for 3.4 s, although a tunnel delivered. It waited 2.9 s for a dead default path, and then 1 s for flows that its site did not have.

**Cause.** A site that sends its bindings to a restarted peer says so in its acknowledgements, until none is outstanding. It reviewed that only when an acknowledgement arrived.
If a binding was acknowledged late and its retransmission was lost, no further one came before the next message, and the peer's new flows waited for their timeout.

**Fix.** A timeout reviews it too.

**Test.** `TestWaitForRestoreEndsAfterALostRetransmission` failed without the fix. The seed passes with it.
