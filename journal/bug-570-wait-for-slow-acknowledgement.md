# Bug 570: an urgent offer waited for an acknowledgement that could not come

**Found by** the lab's checker, in `random` seeds 745509, 720062 and 720277 at 268be96.

**How it showed.** Flows left dead paths 19 to 69 ms late. Each move was decided in time, and took effect 150 to 175 ms later.

**Cause.** An urgent offer waits 150 ms for the remote site before the journal stores it. Only a round trip of over 1.25 s skipped that wait, although none of over 150 ms can end it.

**Fix.** Such an offer goes to the journal at once. The same messages are sent. **Cost:** a path that recovers in those 150 ms no longer keeps its flows.

**Test.** `TestUrgentFailoverDoesNotWaitForASlowAcknowledgement` failed without the fix. With it, the flow of seed 745509 meets the same faults and moves 156 ms sooner, in time.
The other two seeds pass too, but the fix shifts their timing. They were also late for [bug 16](bug-16-late-failover.md#packets-that-were-held) and [bug 571](bug-571-signal-on-dead-tunnel-without-relay.md).
