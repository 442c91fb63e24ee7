# Bug 343: a UDP flow that was denied during a branch's restart resumed after a switchover

**Found by** a tester of the forwarder (a model).

**How it showed.** The branch's gateway was stopped while the denial committed. After a later switchover of the pair, 8 of 8 flows passed in both directions.

**Cause.** Only the master knew who had opened the flow. The backup took its host's next packet for an allowed opening.

**Fix.** While the hosts of such a flow send, a gateway that has cut it off sends a notice once a second to the other sites of both addresses. A receiver whose own version denies
that direction keeps the flow as cut off. A notice can admit nothing. Keeping every denied packet's tuple instead would block the allowed host whenever both try the same ports, as SIP and IKE peers do.

**Cost.** A payload of 42 bytes a second for each such flow and site, from wire version 3 on, and those sites stay probed.

**Tests.** `TestGatewaysThatMissedACutOffLearnIt` failed without the fix. The script passes.
