# Bug 253: no undo could restore a cost with `//`

**Found by** a tester of the fixes (a model).

**Symptom.** A rollback or a revert was refused if it restored such a cost of the previous release.

**Cause.** The fix of bug 44 took every changed cost for a new one.

**Fix.** Rollbacks and reverts are exempt from that check.

**Test.** `TestUndoMayRestoreACommittedCostWithALineComment` failed without the fix. The tester's script no longer shows the bug.
