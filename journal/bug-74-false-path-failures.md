# Bug 74: moves for `path_failed` from paths that delivered

**Found by.** A tester of the routing core (a model), on real processes of the second release. Lab runs showed the other cases.

**How it showed.** A restart moved 16 of 16 flows off a clean 870 ms link. The lab saw false failures after a hub's restart, in deep buffers, from an old blackhole test and on a trunk that shrank.

**Cause.** A path without a measured round trip was `down` after 300 ms timeouts. The others were an overloaded hub, queues that filled between two probes, and a blackhole test that outlasted an outage.

**Fix.** The path of a restored flow has 1.7 s for its first answer. The cost is that such a flow leaves a dead path that much later. Commit 5ccd30b had addressed the others; the hub is bug 12.

**Given up from 3 s, and open below that:** a queue that grows by seconds between two packets ([bug 243](bug-243-deep-buffer.md) has the proof and the attempt).

**Open: a trunk that shrinks while gateways are short of CPU.** With eight copies of `TestTransfersDoNotFailOverFromATrunkThatShrinks` on four busy cores, 2 of 40 runs had `path_failed` moves.
No log of those two has a `failed` verdict, so the moves followed `down`, which moves only flows outside their dwell time. No promise forbids that, but the reason is wrong and the move starts a dwell time.
Such flows wait if the owner has evidence of a queue. Why that wait was skipped or cut short in those runs was not found; 24 runs of a build that logged it all passed.
`TestTrunkThatShrinksIsExpectedToCauseFailover` is the certain form in virtual time: a queue of 400 ms fills at once, and no report of it arrives. Until the first late answer, that is what a failure looks like.
"Try deferring every failover of a flow that is not critical" kept the flow in that test. But it raised the avoidable time of all flows from 0.38% to 0.80% in `hard-failure`, and from 0.46% to 1.02% in `one-way-failure`
(simulated, 40 gateways, 3 seeds), so it was reverted. It was not seen to break a promise.

**Test.** `TestRestartKeepsFlowOnCleanSlowLink` failed without the fix, and the script now passes. `TestFillingBufferDoesNotOverrideDwellTime` and `TestTransfersDoNotFailOverFromATrunkThatShrinks` were not run without theirs. The old blackhole test has no test of its own. `TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime` shows that the two executions look alike, and `TestFlowDwellsOnAPathWhoseBufferFillsAtOnce` is the expected failure.
