# Bug 66: one host's new flows delayed another's

**Found by** a failing test, `TestIdleConnectionsOfOneHostBlockNoOtherHost`, and traced by a tester of intermittent failures (a model).

**Symptom.** While one host opened 25,000 connections a second, another's took over 900 ms, or lost a packet.

**Causes.**

1. The quotas shared the queues' space, but each queue was one FIFO. A traced SYN had 9,046 entries ahead of it.
2. The TUN queue held 500 packets, and grew to 8,192 only after the reader had seen a backlog. So the first burst always overflowed it.

**Fix.** `workQueue` serves hosts round robin. A trial patch let hosts with under 128 waiting flows overtake; it was not taken, because a host with 200
would still wait behind 9,000. The TUN queue now always holds 8,192 packets. A first version shortened it during a backlog of
offloaded packets, but a tester saw a call lose a packet at about the time of a resize.

**Cost.** A map operation for each new flow. A gateway that is paused can hold up to 8,192 offloaded packets in each queue instead of 500.

**Tests.** `TestNewFlowsOvertakeTheBacklogOfAnotherHost` (0 of the first 512 flows without the fix) and
`TestDeviceQueueHoldsABurstWhileTheGatewayHasNoCPU` (3,500 of 4,000 packets dropped without it).
