# Bug 85: a restart lost tuples, and part of a full table

**Found by** a tester of the clients (a model).

**How it showed.** A flow whose `site` or `service` overrode its tuple's destination returned without the tuple, and opening that made a second flow. Of 2,000,000 flows, 1,875,000 returned.

**Cause.** A peer may not name another site's address, or it could capture that traffic. The limit for one peer was applied to the sum of all.

**Fix.** The limit counts by peer. The binding of such a tuple carries a MAC by the owner's key over the remote site, the ID and the tuple, and a restore record returns it. It needs no disk.
If the flow's packets have meanwhile opened a flow to the address's owner, the restored flow replaces that one. The cost is 32 bytes in the first binding of such an IPv4 flow.

A site can still return a flow that it once held and that has been closed, as it can any other. A binding of wire version 2 has no proof, and a new key voids one, so the owner also keeps such tuples in its log (bug 303).

**Given up: neither a proof nor the log's entry.** That is a flow that release 0.2 opened, or a lost disk beside a site of that release or a new key. The record is then exactly what a lying site would send
to capture another's traffic, and the owner's state is equal in both executions. So the tuple stays hidden until an open with the same destination verifies it.
`TestLegacySiteReturnsATupleWithAnotherDestination` tests the log's entry, and has the expected failure.

**Test.** `TestRestoredFlowWithAnotherDestinationShowsItsTuple`, `TestTupleWithAnotherDestinationKeepsItsFlowAfterARestart`, `TestOverridingFlowReplacesTheOneThatItsPacketsOpened` and `TestFullTableIsRestoredWhole`
fail without the fix. `TestRestoredTupleCapturesNoFlowToItsAddressOwner` tries five invalid proofs. Both scripts pass.

**Ended with [path groups](path-groups.md).** No site returns a tuple any more. The client names it, and only the sites of its destination are asked.
