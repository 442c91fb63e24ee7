# Bug 65: a connection that reused a port went to a dead or drained site

**Found by** a tester of the forwarder (a model).

**Symptom.** 156 to 460 of about 2,000 new connections went there.

**Cause.** A SYN continued the old flow, and renewed it.

**Fix.** A SYN with another sequence number replaces the entry and its flow. A SYN after FIN or RST, as suggested, would miss a connection that was never answered, and
take a late copy of the SYN for a new one.

**Tests.** `TestNewConnectionOnAnOldTupleGetsItsOwnDecision` failed without the fix. The script now counts 0 of 1,950.
