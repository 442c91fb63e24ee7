# Bug 432: a short restart sends replies to another site of the service

**Found by** a tester of real connections (a model).

**How it showed.** A service's gateway restarted for 2.5 s under a `failover_delay` of 10 s. In 17 of 24 restarts a branch sent its replies to the other site for a moment, whose host reset the connection.

**Cause.** A peer's restart erases the arrival time of its last probe, and `HasLeftService` took that for an endless silence.

**Fix.** The silence counts from the site's last handshake too. That costs nothing.

**Test.** `TestSiteThatRestartsWithinFailoverDelayHasNotLeftItsService` failed without the fix.
