# Bug 354: replicas from backups reuse version numbers

**Found by** a tester of the recent fixes (a model).

**Symptom.** Five replicas on copies of their data directories formed a group alone, refused `replica restore`, and acknowledged a second version 3.

**Cause.** Only empty logs, or evidence of a later version, made them wait for an operator.

**Fix.** They also wait if three have lost their data, the one with the best log among them. The restore then takes a new number.
Counting the gateways' own verdicts failed 2 of 100 random fault schedules: a verdict lasts until a quorum read, although the log is complete once the replica has joined. A bound file, `replica.inode`, now records that.

**Cost.** Moving three replicas' data directories to other filesystems while no quorum runs needs a `replica restore`. Backups of version 1, or beside an intact log that is as recent, still form a group, as in bug 30.

**Test.** `TestReplicasFromBackupsNeedRestore`.
Seen to fail with the fix disabled.
