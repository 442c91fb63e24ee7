# Bug 513: an open at a restarted, isolated gateway is late (open, no time)

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** An open of a tuple took 5.0 s for a site and 7.0 s for a service. The limit is 4.35 s. The second release takes 5.05 s for both.

**Cause.** The open first waits until the unchecked default path is allowed. Only then does its wait for a restoration start, which lasts 1 s or `failover_delay`.

**Not tried.** Counting that wait from the request when the decision is the unchecked default path.

**Test.** `TestOpenAtARestartedIsolatedOwnerEndsInTime` is the expected failure.
