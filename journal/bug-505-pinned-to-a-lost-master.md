# Bug 505: a connection that a pair had opened waited 4 s for its lost master

**Found by** a tester of the fix of [bug 431](bug-431-connection-from-a-service.md) (a model), which caused it.

**How it showed.** After the branch had lost the binding, each such connection's next packet was held for 4.0 s.

**Cause.** The replies were pinned to the recorded site until the flow to it was refused.

**Fix.** For a service whose `failover_delay` is under a second, that site is only preferred, for that delay, as in [bug 501](bug-501-service-site-after-a-joint-restart.md).

**Test.** `TestConnectionFromAPairWaitsOnlyTheFailoverDelayForItsLostSite` failed without the fix. The script passes.
