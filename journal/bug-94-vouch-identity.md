# Bug 94: `vouch` accepts another replica's log, and refuses learners

**Found by** a tester who followed earlier leads (a model).

**Symptom.** In both cases edits did not resume.

**Cause.** Nothing checked whose Raft ID the log had. A learner has given up its voting ID.

**Fix.** Such a log is refused, and loses its marker if an earlier release set one. On a learner, `vouch` forms a new group of at least three voters and learners.
They hold every acknowledged edit: a learner's state includes all committed entries that its old ID acknowledged. The Spin model does not cover this step.

**Tests.** `TestVouchRefusesLogOfAnotherReplica`, `TestVouchResumesWithLearnersOfDeadLeader`. Seen to fail with the fix disabled. Both reproductions pass.
