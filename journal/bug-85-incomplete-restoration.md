# Bug 85: a restart lost tuples, and part of a full table

**Found by** a tester of the clients (a model).

**How it showed.** A flow whose `site` or `service` overrode its tuple's destination returned without the tuple, and opening that made a second flow. Of 2,000,000 flows, 1,875,000 returned.

**Cause.** A peer may not name another site's address, or it could capture that traffic. The limit for one peer was applied to the sum of all.

**Fix.** The tuple is kept as unverified, and an open with the same destination verifies it and returns that flow. Until then listings and events omit it, because a data plane
would otherwise act on the peer's word. Showing it at once needs a proof in the binding, which the protocol lacks. The limit counts by peer.

**Test.** `TestTupleWithAnotherDestinationKeepsItsFlowAfterARestart` and `TestFullTableIsRestoredWhole` failed without the fix. `TestRestoredFlowWithAnotherDestinationShowsItsTuple` is the expected failure for the rest. Both scripts pass.
