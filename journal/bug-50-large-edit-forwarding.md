# Bug 50: a large edit was never forwarded

**Found by** a tester of replication (a model).

**Symptom.** Without a path to the leader, an edit of 500 kB and all its retries were unknown.

**Cause.** The wait before forwarding included an estimated transfer time that exceeded the call's timeout.

**Fix.** If the leader has answered no query, the first forward follows after 1 s whatever the size.

**Test.** `TestLargeEditIsForwardedToAnUnreachableLeader` failed without the fix. The tester's script no longer shows the bug.
