# Bug 371: three lost disks beside two lagging replicas reuse a version number

**Found by** a tester of the recent fixes (a model).

**Symptom.** The five formed a group on the lagging replicas' version, and acknowledged a second version 3.

**Cause.** The fix of bug 354 also demanded that the best log was a lost one. Three lost logs are a quorum, so no intact log proves anything.

**Fix.** Three lost logs wait for `replica restore` if any log belongs to a group. **Cost:** that command is needed even if the other two are current.

That alone stopped 6 of 400 random fault schedules with only two bad disks: the third replica had never joined since the first boot, and had an empty disk too.
A first version therefore waited only once a replica had seen all five join, which left the bug open until then.
Now each replica records that its data directory predates the first group, and that group forms only after all five have. One that never joins is then not lost. **Cost:** one write and up to 0.2 s at a first boot.
If the two others never joined either, all five logs are empty, which is bug 30.

**Tests.** The cases with two lagging replicas of `TestReplicasFromBackupsNeedRestore`. `TestThreeEmptyReplicasReuseNoVersionNumberBeforeAllHaveJoined` fails with the first version.
`TestEditsResumeWithTwoEmptyDisksBesideReplicaThatNeverJoined` is its control.
