# Bug 17: a flow left its service site at the wrong time

**Found by.** A tester of the routing core (a model), on real processes of release 0.2. Simulated runs showed the late bindings.

**How it showed.** With a `failover_delay` of 20 s, flows left after 11 s or 31 s. A restart returned flows to a site that had been removed from the service. Bindings arrived late after a restart.

**Cause.** The outage was timed per path, and after 10 s a flow moves to the default path, with that path's timers. Restore records of a non-member skipped the test for stale bindings. Retransmission waited for its timer after a handshake.

**Fix.** Steering keeps the start of the outage per site from the first default-path move, and every site's records pass the test. Commit 5ccd30b had added the retransmission after a handshake. Both scripts now pass. A deleted service had the same fault.

**Test.** `TestDefaultPathDoesNotChangeFailoverDelay` and `TestFlowIsNotRestoredAtARemovedSiteThatItHadLeft` failed without the fixes. `TestReadyPeerGetsBindingAtOnce` and `TestRestartedPeerIsBoundWithinSecondAndRoundTrip` were not run without theirs.
