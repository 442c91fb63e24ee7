# Bug 257: an automatic revert undid a repeated `apply`

**Found by** a tester of the fixes (a model).

**Symptom.** Repeated without `--confirm-within`, `apply --prune`, or a file that had returned to its exported value, exited with 0 and was then reverted.

**Cause.** The fix of bug 32 saw only the listed policies' differences from the export.

**Fix.** The check also covers the file's own waiting edits, and waiting deletions that `--prune` asks for.

**Test.** `TestFileThatRepeatsAnUnconfirmedDeletionOrRestorationIsRefused` failed without the fix. The tester's script no longer shows the bug.
