# Bug 352: the advice of `restore` and `repair` undoes a revocation

**Found by** a tester of the recent fixes (a model).

**Symptom.** With old disks and a repair of a later export, `restore` advised another repair, and that advised the old base. The revoked site was admitted again.

**Cause.** Any number above 1,000 that was no repair of the log passed for a stale repair, even 1003 beside a log at 2. Neither message named a repair of an export, and a chosen base was not checked.

**Fix.** A file can be stale only if its number less a multiple of 1,000 is below the log's. Both messages name the case, for larger numbers. `repair` refuses a result with a key that the installed file has revoked.

**Tests.** `TestRepairOfExportThatIsAheadOfTheDataIsRestored`, `TestRepairOfOldDataKeepsRevocationsOfTheGenesisFile`.
Seen to fail with the fix disabled.
