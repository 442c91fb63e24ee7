# Bug 395: after both gateways restarted together, a later denial missed UDP flows

**Found by** a tester of the forwarder's fixes (a model).

**How it showed.** The responder sent first after the restart, and became the initiator. A denial of the real initiator then left 8 of 8 flows passing.

**Cause.** Only flows that were cut off, or owned by their responder's gateway, were saved.

**Fix.** `initiators.bin` has a slot for every current flow, so no count limits it before the flow table does. The initiator's gateway sends the first packet only once its record is synced.
The other gateway's is synced within 5 s. A copy in the runtime directory outlasts a restart beside a full or stalled disk (`TestRestartBesideAFailingDiskKeepsTheInitiators`). A record never admits a sender that is denied by itself.
An earlier fix saved only 65,536 flows, and only those that had lasted 5 s. A log was not used, because its compaction would delay first packets.

**Cost.** Up to 24 MB, and up to one synced write of 4 KiB per flow, which wears flash storage. A first packet waits for it for at most 100 ms, beside the wait of [bug 303](bug-303-flow-without-binding-lost.md).
With both, at 40 new flows a second, a first packet's median delay rose from 0.8 to 2.0 ms, and the gateway wrote 22,200 bytes per flow instead of 8.

**Tests.** `TestDenialEndsAFlowWhoseGatewaysCrashedAfterItsFirstPacket` was the expected failure. `TestRestartKeepsTheInitiatorsOfAFullTable` covers the count,
and `TestFirstPacketWaitsOnceForAHungDisk` the wait. The script passes.

## Given up: a flow that neither gateway has a record of

**Proof.** In one execution A opens a flow to B, both gateways lose their records, and B sends next. In the other B opens the flow after the restart. The gateways have the same state and see the same packets,
and a later denial of A must end only the first. `TestDenialEndsAFlowThatBothGatewaysForgot` is the expected failure, and each case leaves its state.

| Both lack the record because | Why |
|---|---|
| The flow predates a joint upgrade | a5dadaf stored none |
| Both machines rebooted, and both data directories are lost, or were full or stalled | Nothing else holds it. Refusing new flows without a disk would break the promise that routing needs none |

## The wait for the sync was reverted once

It lost packets in plain use, because a flow held only 64 while it waited. It now holds 1,024. These are the datagrams lost by 100 new flows of 400 each, at 20,000 a second, on real processes and 4 busy cores:

| The first packet waits for | Packets held | Lost in each run |
|---|---|---|
| No record | 64 | 177, 708, 1,019 |
| The write | 64 | 192, 413, 495 |
| The sync | 64 | 1,402, 2,282, 2,460 |
| The sync, and that of bug 303 | 1,024 | 0, 0 |

## Closed: a denial fails closed

The proof above stands, so the other execution now pays: a flow that first appears within a minute of a start that may have lost records needs both directions allowed (`forwarder/forgotten.go`).
The sender's gateway asks only if a denial applies, and the other end's answer ends the doubt unless it has lost its records too. The doubt is stored in place of the initiator, so it outlasts the minute and a restart.

| Option | Result |
|---|---|
| Doubt at the receiver too | Not built. A hub would drop the first packet of every new UDP flow under a one-way denial for a minute after its reboot |
| Doubt after every start | Not built. A rolling upgrade restarts both ends, and loses nothing |
| Doubt after a first start too | Not built. Every new mesh with a one-way denial would refuse UDP for a minute |
| **Chosen:** doubt unless the runtime copy exists, or the mesh is under 15 minutes old and the gateway has no file | It covers a lost, full and stalled disk, which a reboot cannot tell from a good one |

What remains: both data directories are lost within 15 minutes of `pathmesh init`, or the other end runs release 0.3, which never says that it has lost its records.

`TestDenialEndsAFlowThatBothGatewaysForgot` was the expected failure. It asked whether the initiator's gateway had cut the flow off, which that gateway cannot know; it now asserts that no packet passes in either direction.
`TestDenialEndsAUDPFlowThatBothGatewaysForgot` does so with real IPv4 and IPv6 packets, and fails with the previous program.
