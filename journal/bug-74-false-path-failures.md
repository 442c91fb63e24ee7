# Bug 74: moves for `path_failed` from paths that delivered

**Found by.** A tester of the routing core (a model), on real processes of the second release. Lab runs showed the other cases.

**How it showed.** A restart moved 16 of 16 flows off a clean 870 ms link. The lab saw false failures after a hub's restart, in deep buffers, from an old blackhole test and on a trunk that shrank.

**Cause.** A path without a measured round trip was `down` after 300 ms timeouts. The others were an overloaded hub, queues that filled between two probes, and a blackhole test that outlasted an outage.

**Fix.** The path of a restored flow has 1.7 s for its first answer. The cost is that such a flow leaves a dead path that much later. Commit 5ccd30b had addressed the others; the hub is bug 12.

**Still open:** a queue that grows by seconds between two packets. The gateway observes exactly what it does in a failure, which it must leave within 3 s.

**Test.** `TestRestartKeepsFlowOnCleanSlowLink` failed without the fix, and the script now passes. `TestFillingBufferDoesNotOverrideDwellTime` and `TestTransfersDoNotFailOverFromATrunkThatShrinks` were not run without theirs. The old blackhole test has no test of its own. `TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime` shows that the two executions look alike, and `TestFlowDwellsOnAPathWhoseBufferFillsAtOnce` is the expected failure.
