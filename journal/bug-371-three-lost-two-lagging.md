# Bug 371: three lost disks beside two lagging replicas reuse a version number

**Found by** a tester of the recent fixes (a model).

**Symptom.** The five formed a group on the lagging replicas' version, and acknowledged a second version 3.

**Cause.** The fix of bug 354 also demanded that the best log was a lost one. Three lost logs are a quorum, so no intact log proves anything.

**Fix.** Three lost logs always wait for `replica restore`, except at a first boot. **Cost:** that command is needed even if the other two are current.

**Test.** The cases with two lagging replicas of `TestReplicasFromBackupsNeedRestore`.
