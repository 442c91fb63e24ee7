# Bug 251: an automatic revert undid a later rollback, or a move to the end

**Found by** a tester of the fixes (a model).

**Symptom.** Repeated without `--confirm-within`, a rollback or `move --before default` exited with 0, and the first one's revert then undid it.

**Cause.** The fix of bug 32 saw only a rollback's differences from the current version, and `default` follows every policy in any order.

**Fix.** A rollback is checked against what the waiting edits after its target have written. A move before `default` must stay behind all other policies.

**Test.** `TestRollbackOrMoveToTheEndThatRepeatsAnUnconfirmedEditIsRefused` failed without the fix. The tester's script no longer shows the bug.
