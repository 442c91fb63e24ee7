# A queue that fills between two packets overrides the dwell time

A developer (a model) found it. It is the remainder of [bug 74](bug-74-false-path-failures.md). It is given up where the proof holds, and open by choice below that.

A queue grows by k seconds a second up to a depth Q, and the path has a packet every i seconds. The receiver then sees a gap of up to min(k × i, Q) + i. P5 calls that no failure, because a packet in between would have arrived in between.

**Proof, for a gap of 3 s or more.** In one execution the path fails at T, just after a packet, and the flow must leave by T + 3 s. In the other the queue starts to grow at T, the next packet arrives after T + 3 s, and the flow must stay.
The packets of the other direction arrive in both, so every gateway observes the same until then. A shorter i raises the k that this needs, and never excludes it.
Expected failure: `TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime`.

**Open: shorter gaps.** The verdict comes 1.1 s after the last delivery on a path with critical flows or dense data, and 2.4 s after it on others. Those gaps are decidable, by waiting.
"Try waiting until the deadline before every verdict" did that, and kept the flow in a queue of 2 s. It was reverted:

| Effect | Without | With |
|---|--:|--:|
| Verdict on a critical flow's dead path, within its dwell time | about 1.2 s | 2.9 s |
| Avoidable time of all flows in `second-fault` (simulated, 40 gateways, 3 seeds) | 1.72% | 2.11% |
| The same for critical flows, most of which can use a second path | 0.49% | 0.52% |
| `TestOnlyFailureOverridesDwellTime`, `TestEndedDelayStepDoesNotLengthenFailover` | pass | fail |

The attempt was not seen to break a promise, so this part is a trade-off and no impossibility. Every second failure would lose a call's packets for 1.7 s longer, and have only 0.1 s left for its commit. The fault that this prevents is one early move, off a path that has just delayed the flow by over 1.1 s.
Expected failure: `TestQueueOfTwoSecondsIsExpectedToOverrideDwellTimeOfCriticalFlow`.
