# Bug 573: a failure at the end of a relay's pause restarts the wait for a queue (fixed)

**Found by** the lab's checker, in `random` seed 720085 at 268be96.

**How it showed.** A relay paused for 2 s, and the owner's trunk failed outbound 8 ms before it resumed. A flow within its dwell time left 4.5 s after the pause began.

**Cause.** The relay released the requests that it had held, so round trips of 0.5 to 2 s completed and ended the outage. An outage that ends with a longer round trip may have been a queue, so the next one gets the whole wait.

**Why the owner cannot fix it.** In another execution an outbound queue fills between two packets, drains at once after 2 s, and fills again. The owner gets the same answers at the same times, and nothing is lost, so P5 forbids a move.

**Fix.** The relay knows. After a stall of over 250 ms it drops the messages that it held, except handshakes. Their senders repeat the reliable ones. A relay of release 0.3 still forwards them.

**Test.** `TestFailureDuringPauseOfRelayIsLeftInTime`, whose outbound case was the expected failure.
