# Bug 256: `repair` ignores a later export

**Found by** a tester of the recent fixes (a model).

**Symptom.** On an old data directory with a later export as its genesis file, the repair undid a revocation.

**Cause.** The fix of bug 31 took every such file for a stale repair.

**Fix.** The file is skipped only if it has a key that the log revoked, and used if its number cannot be a stale repair's. Otherwise the command demands `--base-version`. In that case the restore from those old disks needs `--allow-loss`.

**Tests.** `TestRepairKeepsEditsOfExportThatIsAheadOfTheData`.
Seen to fail with the fix disabled.
