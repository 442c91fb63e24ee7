# Bug 285: an open overtook a close after a restart

**Found by** a tester of the Flow API (a model), in 4 of 6 flows.

**How it showed.** Just after a restart, a stream closed a flow and opened its tuple with another policy or site. The new flow got the old site, policy and transport.

**Cause.** The close waited for the flow's restoration (bug 83), and the open did not. The restore record then passed its path and policy (bug 70) to the new flow, even if the old ID had been reported as not found.

**Fix.** A close that waits takes the tuple from its flow at once. The flow returns without one and is closed, so the close still succeeds. A record whose ID was reported as not found is refused before anything inherits from it.
Making the open wait for the close would have held a whole stream for 5 s, because the tuple of the closed flow is unknown until it returns.

An open *without* a close still continues the old flow, whatever it asks for, as it does without a restart.

**Test.** `TestTupleOfAClosedFlowOpensANewFlowAfterARestart` and `TestOpenFollowsTheCloseOfAFlowThatIsNotRestoredYet` fail without the fix. The script now shows 0 of 9.
