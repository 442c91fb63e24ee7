# Bug 305: a stray RST ended a connection's record and its long timeout

**Found by** a tester of the forwarder (a model), by reading.

**How it showed.** In a unit test, after a RST that the host would ignore and two minutes of silence, both gateways had lost the initiator and the flow. Under a one-way denial the
connection would be cut, and one to a service could move to another site.

**Cause.** Any RST counted as the end.

**Fix.** A RST counts if it has the sender's next sequence number or the receiver's last acknowledgment, or answers a SYN. A host challenges any other (RFC 5961), which draws an exact one
if the connection is really gone. The cost is 16 bytes for each flow.

**Test.** `TestOnlyAResetInSequenceEndsAConnection` failed without the fix.
