# A queue that fills between two packets overrides the dwell time

**Open only for a gap that lasts until the deadline.** With [one deadline](one-failure-deadline.md), a flow with a second path waits as long as any other, and [neither waits](second-failures.md) once a dense stream has stopped for 1.1 s. The rest of this file describes the earlier design.

A developer (a model) found it. It is the remainder of [bug 74](bug-74-false-path-failures.md).

A queue grows by k seconds a second up to a depth Q, and the path has a packet every i seconds. The receiver then sees a gap of up to min(k × i, Q) + i. P5 calls that no failure, because a packet in between would have arrived in between.

**Proof, for a gap of 3 s or more.** In one execution the path fails at T, just after a packet, and the flow must leave by T + 3 s. In the other the queue starts to grow at T, the next packet arrives after T + 3 s, and the flow must stay.
The packets of the other direction arrive in both, so every gateway observes the same until then. A shorter i raises the k that this needs, and never excludes it.
Expected failure: `TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime`.

**Fixed for a flow with one path.** The verdict still comes 1.1 to 2.4 s after the last delivery. But it overrides the dwell time only from `QueueEndTime`, 2.8 s after the earliest possible onset.
The peer stores the offer meanwhile. The other 0.2 s are for a late wake-up and the commit, and the onset is uncertain by one interval between packets.
The kernel's report of a link that is down ends the wait. Nothing else proves a failure: a silent uplink, and the peer's report of one, follow from a queue on that uplink too.
A change of a service's site waits too (`TestQueueAtServiceSiteKeepsDwellingFlow`), which matters only under a short `failover_delay`.

**Cost.** A flow within its dwell time that has no second path leaves a dead path after up to 2.8 s. It was 1.2 s for a critical one, and 2.4 s for others.

`TestQueueThatFillsAtOnceKeepsDwellingFlow` is the test, and its critical case was an expected failure before. `TestOnlyFailureOverridesDwellTime` and `TestEndedDelayStepDoesNotLengthenFailover` demanded a move
by 1.35 s and 2 s, at which such a queue looks the same and P5 forbids it. They now demand it by 2.85 s, and the first forbids it before 2.6 s.
The first version counted from the last packet, which had been queued for 0.7 s in random seed 745074, and left after 3.15 s.

**Given up for a flow with a second path.** "Wait until 2.8 s before every verdict" covered it, and "Revert the late verdict" undid that. A pair must give up its silent path within the same 3 s, by an offer that takes a round trip.
Without a verdict it can only drop that path, and may not add another within the dwell time. So a critical flow had no copies for 15 s beside a healthy third uplink, which breaks the promise of a second path by default. A second failure then lost its packets for 2.78 s, and `TestFlowWithinDwellTimeGetsCopiesAgainBeforeASecondFailure` failed.
Keeping the silent path until 2.85 s failed one case of that test too. The fault that remains replaces the queued path early, while the other carries the flow.
Expected failure: `TestQueueThatFillsAtOnceIsExpectedToChangePairWithinDwellTime`.
