# Bug 46: an old disk outranks a group that was restored twice

**Found by** a tester of the operator's tools (a model).

**Symptom.** Edits did not resume after a reboot, and the next restore lost edit IDs.

**Cause.** Every restore from empty logs began at the same term.

**Fix.** The term is the restored version times 2^32, and that version [grows with the date](bug-54-reused-numbers.md).

**Tests.** `TestLogFromBeforeSecondRestoreDoesNotOutrankTheGroup`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
