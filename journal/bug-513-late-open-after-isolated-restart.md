# Bug 513: an open at a restarted, isolated gateway was late

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** An open of a tuple took 5.0 s for a site and 7.0 s for a service. The limit is 4.35 s. Release 0.2 takes 5.05 s for both.

**Cause.** The open first waited until the unchecked default path was allowed. Only then did its wait for a restoration start, which lasts 1 s or `failover_delay`.

**Fix.** If the decision is the unchecked default path, that wait counts from the request: no site has answered since then.
A known tuple of a service still waits for the whole `failover_delay` if that is set above 4 s, as the Flow API's page says.

**Test.** `TestOpenAtARestartedIsolatedOwnerEndsInTime` fails without the fix, with 4.65 s to 6.05 s.
