# Bug 354: replicas from backups reuse version numbers

**Found by** a tester of the recent fixes (a model).

**Symptom.** Five replicas on copies of their data directories formed a group alone, refused `replica restore`, and acknowledged a second version 3.

**Cause.** Only empty logs, or evidence of a later version, made them wait for an operator.

**Fix.** They also wait if three have lost their data. The restore then takes a new number.
Counting the gateways' own verdicts failed 2 of 100 random fault schedules: a verdict lasts until a quorum read, although the log is complete once the replica has joined. A bound file, `replica.inode`, now records that.

**Cost.** Moving three replicas' data directories to other filesystems while no quorum runs needs a `replica restore`. Bugs [370](bug-370-backup-copied-over.md) and [371](bug-371-three-lost-two-lagging.md) were gaps in this fix.

**Test.** `TestReplicasFromBackupsNeedRestore`.
Seen to fail with the fix disabled.
