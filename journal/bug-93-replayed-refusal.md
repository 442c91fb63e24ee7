# Bug 93: replay makes a refused edit valid

**Found by** a tester who followed earlier leads (a model).

**Symptom.** 255e171 committed the refusal of an edit with the field `action`. After the upgrade that edit was version 2 in the log, and no later version applied.

**Cause.** That release logged refusals as bare edits, and a5dadaf added fields and actions without a feature level.

**Fix.** If `versions.log` still has release 0.1's format, no later release has interpreted `replica.log`. A migration then rewrites such entries as explicit refusals.
Logs that a5dadaf has opened replay as they did there. A level tag was rejected, because it would refuse edits that a5dadaf acknowledged.
A replica whose log gives the signed version other contents neither signs nor, as the leader, acknowledges; `restore --allow-loss` continues from the signed one. That needs the entries to be still in the log.
Reading the differences between the two releases showed no rule that became stricter.

**Tests.** `TestEditThatFirstReleaseRefusedStaysRefused` and `TestLogThatContradictsSignedVersionAcknowledgesNothing`, on files that 255e171 wrote. Seen to fail with the fix disabled. The original reproduction passes on real processes.
