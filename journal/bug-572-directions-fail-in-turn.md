# Bug 572: a path whose directions fail one after the other is left late (open)

**Found by** the lab's checker, in `random` seed 720101 at 268be96.

**How it showed.** A path gained 340 ms of delay, failed outbound 0.2 s later, and inbound 2.2 s after that. A flow within its dwell time was still on it after 3.3 s.

**Cause.** After a rise in delay, `getVerdictDeadline` takes two directions that stop in turn for two queues. It then waits 1.1 s from the first missing inbound probe.

**Open, not tried.** In one execution both directions fail, and the flow must leave within 3 s. In the other, an outbound queue of 2 s fills between two packets, and an inbound one of 1 s fills before the first
late packet is echoed. Nothing is lost, so P5 forbids a move. The owner receives the same packets in both until after the 3 s. The gateway favors the queues, because they need one cause and the failures need three.
That is no proof, as a review (a model) noted: behind the queues the peer receives packets from about 2.4 s, and could say so on another path.

**Test.** `TestDirectionsThatFailOneAfterTheOtherAreExpectedToMissFailover` shows that the two look alike, and is the expected failure.
