# Bug 523: after a lost disk and a denial, a connection stalls until its client sends (open)

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** A client's gateway lost its disk while a TCP connection was idle, and an edit then denied the server's site. The server's data was dropped until the client sent.

**Cause.** That gateway asks who opened a connection only once its own host has sent a segment, because it does not trust the remote site. This is the remainder of [bug 509](bug-509-one-lost-record.md).

**Open, no time.** Believing the answer for a limited time after a start with lost data was not tried.

**Test.** `TestGatewayThatLostItsRecordDeliversToAHostThatOnlyListens` is the expected failure.
