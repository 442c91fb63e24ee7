# Bug 558: `history` never lists a flow that the forwarder denies

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A LAN host sent a flow that a policy denied. `history` listed nothing, and `flow_decisions_total{reason="denied"}` stayed 0. An established call that a denial ended just stopped.

**Cause.** The forwarder refuses such a flow without opening it, so the table emits no event. The recorder also ignored the events of flows that close with the cause `denied`.

**Fix.** The forwarder reports a denied entry when the sweep deletes it, a second after its first packet, when any query for its initiator has ended. The opening end counts the decision.
The recorder lists it, and also each flow that a denial closes.

**A flood** adds no work for a packet, and one policy lookup for an entry, within the sweep's limit. The recorder keeps each tuple once a minute and 128 in all, and then allocates nothing.
Denials have their own quota and refused ones get only the room that is left in a frame (bug 662), and a refused one is never critical, so they cannot take the room of all other moves and refusals.

**Limits.** Like `unreachable`, a sender that persists counts as a new decision about every second. In a table so large that the forwarder's sweep reaches a flow before the table's scan does, the flow closes without a record.

**Tests.** `TestDenialCutsOffGuestsAlone`, `TestCallThatAnEditDeniesIsRecorded` and `TestFloodOfDenialsDisplacesNoOtherRecord` fail without the fix. `TestDeniedFlowIsReportedOnceForAllItsPackets` covers the new callback. The tester's script passes.
