# Bug 9: no group forms on unequal links

**Found by** the audit of the promises (a model).

**Symptom.** After a reboot of all five with a 15.5 MB log, no edit committed in 210 s.

**Cause.** A member stopped voting after 15 s without a leader, while the others were still receiving the state.

**Fix.** Since commit 5ccd30b members wait while the founder sends, and an equal log receives only a digest.

**Tests.** `TestReplicasFormAGroupAfterARebootOnSlowLinks`. Seen to fail without the wait. In the original reproduction, edits resume after 2.5 s.
