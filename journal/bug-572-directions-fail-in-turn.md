# Bug 572: a path whose directions fail one after the other is left late (fixed)

**Found by** the lab's checker, in `random` seed 720101 at 268be96.

**How it showed.** A path gained 340 ms of delay, failed outbound 0.2 s later, and inbound 2.2 s after that. A flow within its dwell time was still on it after 3.3 s.

**Cause.** After a rise in delay, `getVerdictDeadline` takes two directions that stop in turn for two queues. It then waits 1.1 s from the first missing inbound probe.

**Fix.** [One deadline](one-failure-deadline.md) has no such case. In the execution with two queues, the owner receives the same packets, and the flow now moves too. Their gaps add up to the deadline,
so that is [bug 243](bug-243-deep-buffer.md).

**Test.** `TestDirectionsThatFailOneAfterTheOtherAreLeftInTime` plays both.
