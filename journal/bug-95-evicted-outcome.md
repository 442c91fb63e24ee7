# Bug 95: a retry applied twice after its outcome was evicted

**Found by** a tester who followed up leads (a model).

**Symptom.** After 16,000 committed refusals, the retry of version 2 became version 4 and overwrote a later edit.

**Cause.** An ID without an outcome counted as never committed.

**Fix.** Evicted IDs go into a Bloom filter of at most 1 MiB in the replicas' state. The leader proposes no further copy of an ID that it matches, and the outcome is unknown.
A signed base version would have needed a new field, which older clients reject. Cost: a false match leaves the retry of an uncommitted edit unknown; by calculation that is
1 in 200,000 after 100,000 evictions and 1 in 50 after a million. First attempts are not filtered, so a full filter never stops edits. IDs that an older release evicted are not in it.

**Test.** `TestRetryOfAnEditWithAnEvictedOutcomeIsNotProposed` failed without the fix. The tester's script no longer shows the bug.
