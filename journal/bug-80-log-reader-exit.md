# Bug 80: the gateway died when its log reader exited

**Found by** testers of the clients and of the transport (models).

**How it showed.** With standard error on a closed pipe, the next log line killed the gateway with SIGPIPE, typically during a failover.

**Cause.** Go raises SIGPIPE for descriptors 1 and 2 unless the program handles it, even if it was inherited as ignored.

**Fix.** `pathmesh run` ignores the signal, and the lines are lost. Other commands still end quietly in a pipeline.

**Test.** `TestGatewayOutlivesItsLogReader` failed without the fix. Both testers' scripts pass.
