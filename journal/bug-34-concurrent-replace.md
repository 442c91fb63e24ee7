# Bug 34: concurrent `replica replace` commands both commit

**Found by** a tester of the operator's tools (a model), and a tester of replication (a model).

**Symptom.** With one replica down, two key changes committed. Only two keys could sign, so later edits were acknowledged and never applied.

**Cause.** The check saw applied key changes, not proposed ones.

**Fix.** Commit 5ccd30b reviews an edit after those in flight, and holds a change of a hub until the previous one has taken effect.

**Tests.** `TestConcurrentKeyChangesLeaveThreeKeysThatSign`. Seen to fail with the fix disabled. Both reproductions pass, one with `--allow removed-prefixes` added.
