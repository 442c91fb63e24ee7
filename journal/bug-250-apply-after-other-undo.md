# Bug 250: `policy apply` overwrote another edit after an unrelated undo

**Found by** a tester of the fixes (a model).

**Symptom.** A file set a field, another operator changed it twice and undid the second change. The file's next `apply` wrote its value again, without a conflict.

**Cause.** The first fix of bug 43 moved the file's base with every undo that touched one of its fields.

**Fix.** The base omits exactly those of the file's own edits that a revert names or a rollback goes back past, unless that undo was undone too.

**Test.** `TestUndoOfAnotherEditDoesNotMakeAFileApplyAgain` failed without the fix. The tester's script no longer shows the bug.
