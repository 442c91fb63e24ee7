# Bug 43: a file committed nothing after its revert

**Found by** a tester of edits and files (a model).

**Symptom.** Applied again after its automatic revert, a file printed "no changes".

**Cause.** The file's base advanced by its own edit, although that had been undone.

**Fix.** The base omits the file's own edits that were undone. A first attempt replayed every undo of the file's fields, which caused bug 250.

**Test.** `TestFileAppliesAgainAfterItsEditWasUndone` failed without the fix. The tester's script no longer shows the bug.
