# Bug 370: backups that are copied over the directories reuse version numbers

**Found by** a tester of the recent fixes (a model).

**Symptom.** As bug 354, if the directories were not deleted first.

**Cause.** `replica.inode` was written at the first boot and never again, so a copy onto it left it valid, and it hid the later loss.

**Fix.** It is replaced by a void file once the data is no longer lost, and counts only beside a log that is neither empty nor corrupt.

**Test.** The cases "copied over the files" of `TestReplicasFromBackupsNeedRestore`.
