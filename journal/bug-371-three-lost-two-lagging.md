# Bug 371: three lost disks beside two lagging replicas reuse a version number

**Found by** a tester of the recent fixes (a model).

**Symptom.** The five formed a group on the lagging replicas' version, and acknowledged a second version 3.

**Cause.** The fix of bug 354 also demanded that the best log was a lost one. Three lost logs are a quorum, so no intact log proves anything.

**Fix.** Three lost logs wait for `replica restore` if any replica has recorded that all five have been members. **Cost:** that command is needed even if the other two are current.

Without that condition, 6 of 400 random fault schedules stopped with only two bad disks: the third replica had never joined since the first boot, and had an empty disk too.
That equals a replica that joined while the other two were cut off and was then emptied, and edits must resume unaided in the first case. So until a replica has seen all five, this is a case of bug 30.

**Test.** The cases with two lagging replicas of `TestReplicasFromBackupsNeedRestore`.
Expected failure: `TestThreeEmptyReplicasReuseNoVersionNumberBeforeAllHaveJoined`.
