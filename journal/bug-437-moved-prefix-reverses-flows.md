# Bug 437: moving a LAN's prefix to another gateway reversed its UDP flows

**Found by** a tester of the forwarder (a model).

**How it showed.** The new gateway owned 8 of 8 calls under `default`, and a denial of their initiator ended none.

**Cause.** The initiator's gateway deleted its entry with the misrouted flow, and the responder sent first.

**Fix.** That gateway keeps the entry, and opens a flow to the new site. For a minute after an edit adds a prefix, a gateway asks for the origin of that prefix's new flows, as on a shared LAN.
A gateway also remembers that its host opened a flow whose binding the other end has closed.

**Cost.** In that minute, such a flow's first packet waits for a round trip.

**Test.** `TestFlowKeepsItsInitiatorAndPolicyWhenAnEditMovesItsDestination` failed without the fix. The script passes.
