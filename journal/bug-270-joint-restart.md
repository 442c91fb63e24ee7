# Bug 270: a joint upgrade or crash cut allowed connections

**Found by** a tester of the forwarder's fixes (a model). The fix of [bug 6](bug-6-denied-traffic-resumes.md) caused it.

**Symptom.** Under a one-way denial, a connection from port 40000 to 443 passed nothing after both gateways were upgraded together, or crashed 2 s after it opened.

**Cause.** Neither had a record of its initiator, so both directions had to be allowed.

**Fix, in part.** A clean stop marks the file as complete. For 130 minutes after any other start, a connection that the other end does not know either can be resumed
by the allowed host, from a port of 32768 or more to one below 32768. Other ports stay denied ([bug 58](bug-58-low-client-port.md)).

**Cost.** A denied connection with the opposite ports sends the same packets, so that case of bug 6 is open again.

**Tests.** `TestClientWithAnEphemeralPortResumesAfterAJointCrash` failed without the fix.
The tester's joint upgrade and joint crash pass. The rolling upgrade with a low client port stays open.
