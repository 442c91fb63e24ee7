# Bug 395: after both gateways restarted together, a later denial missed UDP flows

**Found by** a tester of the forwarder's fixes (a model).

**How it showed.** The responder sent first after the restart, and became the initiator. A denial of the real initiator then left 8 of 8 flows passing.

**Cause.** Only flows that were cut off, or owned by their responder's gateway, were saved.

**Fix.** `initiators.bin` has a slot for every current flow, so no count limits it before the flow table does. The initiator's gateway sends the first packet only once its record is written,
and synced too if the flow is allowed only in that direction. Other records are synced within 5 s. A record never admits a sender that is denied by itself.
An earlier fix saved only 65,536 flows, and only those that had lasted 5 s. A log was not used, because its compaction would delay first packets.

**Cost.** Up to 21 MB, and 98 bytes written per flow at 40 new flows a second. A first packet waits for a write or a sync, for at most 100 ms.

**Tests.** `TestDenialEndsAFlowWhoseGatewaysCrashedAfterItsFirstPacket` was the expected failure. `TestRestartKeepsTheInitiatorsOfAFullTable` covers the count,
and `TestFirstPacketWaitsOnceForAHungDisk` the wait. The script passes.

## Given up: a flow that neither gateway has a record of

**Proof.** In one execution A opens a flow to B, both gateways lose their records, and B sends next. In the other B opens the flow after the restart. The gateways have the same state and see the same packets,
and a later denial of A must end only the first. `TestDenialEndsAFlowThatBothGatewaysForgot` is the expected failure, and each case leaves its state.

| Both lack the record because | Why |
|---|---|
| The flow predates a joint upgrade | a5dadaf stored none |
| Both data directories are lost, full or stalled | Nothing else holds it. Refusing new flows without a disk would break the promise that routing needs none |
| Both machines lost power within 5 s of the flow's start, while its reverse was allowed too | The attempt below failed |

**Failed attempt** ("Make every first packet wait for the sync of its record", and its revert). It closes the last case, but loses packets in plain use, because a flow holds only so many while it waits.
Of 100 new flows of 400 datagrams at 20,000 a second, on real processes and 4 busy cores, three alternating runs lost:

| The first packet waits for | Datagrams lost |
|---|---|
| No record | 177, 708, 1,019 |
| The write | 192, 413, 495 |
| The sync | 1,402, 2,282, 2,460 |

It also wrote 4,104 bytes per flow instead of 98, which is 14 GB a day at that test's 40 flows a second.
