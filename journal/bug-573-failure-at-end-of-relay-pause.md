# Bug 573: a failure at the end of a relay's pause restarts the wait for a queue (open)

**Found by** the lab's checker, in `random` seed 720085 at 268be96.

**How it showed.** A relay paused for 2 s, and the owner's trunk failed outbound 8 ms before it resumed. A flow within its dwell time left 4.5 s after the pause began.

**Cause.** The relay released the requests that it had held, so round trips of 0.5 to 2 s completed and ended the outage. An outage that ends with a longer round trip may have been a queue, so the next one gets the whole wait.

**Open, not tried.** In another execution an outbound queue fills between two packets, drains at once after 2 s, and fills again. The owner gets the same answers at the same times, and nothing is lost, so P5 forbids a move.
Only the relay could tell the two apart, and no message reports a pause. Adding one was not tried.

**Test.** `TestFailureAtTheEndOfARelaysPauseIsExpectedToRestartTheWait` is the expected failure. A failure earlier in the pause is [bug 16](bug-16-late-failover.md), and fixed.
