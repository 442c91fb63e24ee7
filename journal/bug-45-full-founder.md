# Bug 45: one full disk blocks a new group

**Found by** a tester of the operator's tools (a model).

**Symptom.** After a reboot of all five, four stayed `recovering` beside one in `storage_failed`.

**Cause.** The founder had to store the state before sending it, and a failed replica offered its log no more.

**Fix.** A founder that cannot write sends the state all the same, and never votes. A failed replica offers its log again when the other four lack a quorum.
Choosing another founder would not do: the full disk may hold the only copy of an edit.

**Tests.** `TestFullDiskBlocksNoNewGroup`, `TestEditOnOneFullDiskSurvivesPowerLoss`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
