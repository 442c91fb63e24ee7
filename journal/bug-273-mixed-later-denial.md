# Bug 273: beside a5dadaf, a new one-way denial ends an allowed connection

**Found by** a tester of the forwarder's fixes (a model).

**Symptom.** A server sends first after 66 s of silence, and a denial of its prefix is added later. With a5dadaf at either end, the connection stops.

**Cause.** a5dadaf knows the initiator only from the flow, which expires after 60 s. It then takes the server for the initiator, and denies the connection by itself.

**Fix, for a5dadaf at the server.** An upgraded owner renews the flow of an open connection to such a gateway however long it is silent, also after its own restart, so the binding stays.
A first fix ended it after 130 minutes; `TestIdleConnectionKeepsItsBindingAtAGatewayOfTheSecondReleaseForHours` was that case's expected failure.
The cost is that the flows of dead connections stay in both tables until the peer is upgraded, or a full table evicts them. `TestIdleConnectionKeepsItsBindingAtAGatewayOfTheSecondRelease` failed without it, and that case of the script passes.

## Given up: a5dadaf has lost the flow

That is when it runs at the client, where it owns the flow and expires it, or when a full flow table has evicted it.

**Proof.** a5dadaf judges a segment without a flow by `FindDenial(sender, tuple)` (`isDeniedBy` in its `denial.go`), and drops it if the server is denied. Only a flow that
the client's gateway owns changes that verdict. At the client, that gateway opens one only for a packet from its own LAN, and renews it only for packets of that tuple. No message
of wire version 2 lets the other end open or renew it. So while both hosts are silent for 60 s, and the server then sends first, no upgraded gateway can prevent the drop,
unless it forges segments of the hosts' connection. Hosts can open more connections than any table holds, and a dead one looks like a silent one. An eviction leaves a5dadaf in the same state.

`TestSecondReleaseAtTheClientKeepsAConnectionThatItsServerResumed` runs the program of a5dadaf and is the expected failure at the client. Two upgraded gateways pass.
`TestEvictedConnectionKeepsItsBindingAtAGatewayOfTheSecondRelease` is that of the eviction. It checks the binding at a peer of wire version 2, not a5dadaf's verdict.

**Closed.** What remained needed release 0.2, which [no longer takes part in a mesh](wire-versions.md). Its expected failures are gone.
