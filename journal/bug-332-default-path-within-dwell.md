# The move to the default path waited for the dwell time

**Found by** a tester of routing (a model), on real processes.

**How it showed.** A flow whose peer was cut off 3 s after a failover went to the default path after 27.7 s, not 10 s.

**Cause.** The guard let only a `path_failed` move override the dwell time, and nothing kept the verdict fresh.

**Fix.** The move to the default path of a silent site overrides it too, given a fresh verdict, which the plan now asks for. That costs eight requests.

**Test.** `TestDwellingFlowMovesToDefaultPathAfterTenSeconds` failed without the fix. `TestPathSlowerThanTheWindowHasNotFailed` had relied on the bug:
its flow hears nothing for 12 s, so P4 demands the default path. Its flow is now on that path already, and it still fails if a late echo does not revoke the verdict.
