# Bug 542: connections that a service's site opened stayed at it when it received nothing

**Found by** a tester of flows (a model), on real processes.

**How it showed.** The uplinks of a pair's master failed inbound. A branch sent to it for as long as the fault lasted, or for 1.4 to 1.7 s with a `failover_delay` of 100 ms.

**Cause.** `HasLeftService` counted the silence from the last probe that arrived, and the master kept sending probes.

**Fix.** Once no path to the site is alive and its flows are on one that is down, later arrivals do not count.

**Test.** `TestOwnerThatReceivesNothingLeavesItsService` fails without the fix. In the tester's script, the pause is 0.5 s with a delay of 100 ms, as for a connection that the branch opened,
and 6.7 s with 3 s, as after a failure in both directions. Both include TCP's backoff.
