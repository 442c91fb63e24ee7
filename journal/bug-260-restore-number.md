# Bug 260: two restores from one backup share a number

**Found by** a tester of the recent fixes (a model).

**Symptom.** Three restores within 1,000 s gave one number two contents.

**Cause.** The least step of 1,000 put the number ahead of a date in seconds.

**Fix.** The date counts in milliseconds, so that step passes within a restore.

**Tests.** `TestRestoresFromOneBackupGetDistinctNumbers`.
Seen to fail with the fix disabled.
