# Bug 47: a recovered log stays corrupt

**Found by** a tester of replication (a model).

**Symptom.** A gateway that had recovered from a damaged `versions.log` did not route after its next start.

**Cause.** Damage behind a valid prefix stayed until the next version.

**Fix.** A start rewrites the log, after it has recorded that the data is lost.

**Tests.** `TestRecoveredVersionLogIsNotCorruptAtNextStart`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
