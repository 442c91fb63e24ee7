# Bug 436: under a one-way denial, a connection could run without a binding

**Found by** a tester of the forwarder (a model).

**How it showed.** After a restart of both gateways, the server pushed data. No gateway had a flow with the tuple, and a failover stalled for up to 5.9 s.

**Cause.** The server's gateway may not open that tuple, and the client's waited for its binding, again and again.

**Fix.** A gateway that knows its own host to be the initiator opens the flow: at once if the other end may not, and otherwise after the wait.
For a service with several sites, that flow starts at the sender ([bug 501](bug-501-service-site-after-a-joint-restart.md)).

**Test.** `TestConnectionThatItsDeniedServerResumesGetsABinding` failed without the fix. The script passes.
