# Bug 60: losing a pair's master stalled connections that the data center had opened

**Found by** a tester of the forwarder (a model).

**Symptom.** A branch's stream stalled for 333 s or more.

**Cause.** The branch followed a binding that only its lost owner could move, and the receiving host sent nothing through the backup.

**Fix.** Once the owner is unroutable or silent for `failover_delay`, the branch opens a flow without a tuple to the service, under the binding's policy. The backup later
takes the tuple over. If the branch may not open flows, the backup believes its answer that the local host did. That admits no SYN, and UDP only once the local host has
sent a packet.

**Cost.** Sites of a service with a `failover_delay` below 1 s probe their paths in use every 150 to 200 ms. A dishonest gateway can get denied TCP segments other than a
SYN to a service with several sites.

**Tests.** `TestRepliesLeaveAnOwnerThatHasLeftItsService` and `TestOtherGatewayAdmitsTheRepliesOfADeniedHost` failed without the fix.
`TestOwnerLeavesItsServiceAfterTheFailoverDelay` checks the timing. In the script the stream continues 0.1 s after the address moves.
