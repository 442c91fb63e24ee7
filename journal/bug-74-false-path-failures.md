# Bug 74: moves for `path_failed` from paths that delivered

**Closed.** Outside its dwell time a flow may move on suspicion, which is a cost and no bug. [One deadline](one-failure-deadline.md) has replaced the waits below, and lists what became of their tests.

**Found by.** A tester of the routing core (a model), on real processes of release 0.2. Lab runs showed the other cases.

**How it showed.** A restart moved 16 of 16 flows off a clean 870 ms link. The lab saw false failures after a hub's restart, in deep buffers, from an old blackhole test and on a trunk that shrank.

**Cause.** A path without a measured round trip was `down` after 300 ms timeouts. The others were an overloaded hub, queues that filled between two probes, and a blackhole test that outlasted an outage.

**Fix.** The path of a restored flow has 1.7 s for its first answer. The cost is that such a flow leaves a dead path that much later. Commit 5ccd30b had addressed the others; the hub is bug 12.

A queue that grows by seconds between two packets, within the dwell time, is [bug 243](bug-243-deep-buffer.md).

## A trunk that shrinks

With eight copies of `TestTransfersDoNotFailOverFromATrunkThatShrinks` on four busy cores, 2 of 40 runs had `path_failed` moves. They followed `down`, which moves only flows outside their dwell time.
No promise forbids that, but the reason is wrong and the move starts a dwell time. Such flows waited only if the owner had evidence of a queue.

**Fix.** A flow that is not critical now waits without such evidence, up to 2.1 s after the last delivery, unless the kernel reports the link down or it leaves a service's site, for which `failover_delay` and the 330 ms of a redundant data center apply.
`TestTrunkThatShrinksCausesNoFailover` was an expected failure before.

The real-time test then failed once more. The wait counted from the last round trip, and an overflowing queue takes most probes: in five runs that round trip was up to 2.05 s old,
while the peer's counts showed data about 1 s newer. Behind a queue that has shown, the wait now counts from that data, and lasts 2.4 s. `TestFailOver` has the case.

**Cost.** Such a flow leaves a silently failed path after about 1.9 s instead of 0.6 s (median in `busy-trunk-failure`, simulated, 162 gateways). Hardly any time is left to pace its exit.
The trunk that took the flows in that run was overloaded for 5.2 s instead of 9.5 s. With the fixes of bugs 243 and 321, the avoidable time of all flows rose from 0.40% to 0.82% in `hard-failure`, from 0.50% to 1.09% in `one-way-failure`, from 0.25% to 0.47% in `flapping`
and from 0.45% to 0.79% in `cellular-failover`, and false failovers fell from 78 to 26 (simulated, 40 gateways, 3 seeds).

**Given up: a gap that outlasts the wait.** The wait ends 0.7 s and four timeouts of the next path before the 3 s. Without that reserve ("Try deferring every failover of a flow that is not critical"),
a target that failed during the move kept the flow on its dead path for over 3 s, and `TestTargetThatDiesDuringFailoverNeedsNoVerdict` failed.

**Given up: a flow that leaves a service's site.** A redundant data center may interrupt any flow for only 330 ms when its master dies, and a queue of 400 ms on the master's lines looks the same until then.
`TestQueueAtServiceSiteIsExpectedToCauseFailover` is the expected failure, with a `failover_delay` of 100 ms.

**Open by choice: critical flows.** "Try deferring the failover of critical flows" fixed the case and broke no promise. But it raised their avoidable time 2.3 times in the four families with hard failures (simulated, 40 gateways, 3 seeds),
and failed 16 fault tests that demand a move within 0.3 to 1 s. It silences every call without a second path on a dead line for 1.9 s, which we judge the worse bug.
No promise forbids the early move, and the queue has delayed the flow beyond a spike by then. Another reason for it would be wrong for every real failure, which looks the same.
`TestQueueBeyondTheWaitIsExpectedToCauseFailover` is the expected failure of this case and of a gap that outlasts the wait.

## Other tests

`TestRestartKeepsFlowOnCleanSlowLink` failed without the fix, and the script now passes. `TestFillingBufferDoesNotOverrideDwellTime` and `TestTransfersDoNotFailOverFromATrunkThatShrinks` were not run without theirs. The old blackhole test has no test of its own. `TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime` shows that the two executions look alike, and `TestFlowDwellsOnAPathWhoseBufferFillsAtOnce` is the expected failure.
