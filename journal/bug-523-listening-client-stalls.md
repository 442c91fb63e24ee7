# Bug 523: after a lost disk and a denial, a connection stalls until its client sends

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** A client's gateway lost its disk while a TCP connection was idle, and an edit then denied the server's site. The server's data was dropped until the client sent.

**Cause.** That gateway asks who opened a connection only once its own host has sent a segment, because it does not trust the remote site. This is the remainder of [bug 509](bug-509-one-lost-record.md).

**Failed attempt** (the commit "Try believing a denied site about a connection whose local host is silent", and its revert). The stall ended, but `TestAnswerCannotAdmitADeniedInboundFlow` failed:
a denied site could pass any TCP segment without a SYN to any host.

**Proof.** The gateway has no record, its host sends nothing, and the denied site sends segments and answers that the local host opened the connection. Two executions have exactly these inputs:

| Execution | Required |
|---|---|
| The local host did open it | Deliver the segments |
| The remote host opened it, or there is no connection. The answer is false, or repeats a wrong guess from the ports (bug 6) | Drop them: a denial holds once either end has it |

A time limit after the start does not separate them, and a connection can be idle for longer than any limit. Nor does a forged keepalive to the local host, which answers it whoever opened the connection.

**Fix.** The proof assumed that the gateway's inputs are those. With [path groups](path-groups.md) the remote site returns a cookie that only this gateway's key could have made, which separates the two executions.
`TestAllowedConnectionSurvivesAnOutageUnderAOneWayDenial` has the case, and `TestSiteCannotPassADeniedFlowByCallingItAReply` the false answer.
