# Bug 51: a valid import of several edits was refused

**Found by** a tester of edits and files (a model).

**Symptom.** Sites that needed a relay from the end of the same file were refused, and so was the dry run in any order. A trial had also found that an import of 3,000 sites could not be rolled back.

**Cause.** Each batch was reviewed alone, in the file's order. The rollback's preconditions exceeded the size of an edit.

**Fix.** Relays go first. Every batch is reviewed on its predecessor's result before any commits, and joined with the next if it fails alone. A dry run judges the whole file;
it counts live flows for the first edit only, and says so. An earlier commit had made a large rollback require its version instead.

**Test.** `TestEveryEditOfAValidImportPassesTheReview` and `TestDryRunJudgesAnImportOfSeveralEditsAsAWhole` failed without the fix. The tester's script no longer shows the bug.
The test of large rollbacks in `rollback_test.go` was not run again without its fix.
