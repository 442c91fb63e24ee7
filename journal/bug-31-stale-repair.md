# Bug 31: a repair undoes a later revocation

**Found by** a tester of the operator's tools (a model).

**Symptom.** After `repair`, `site revoke` and `restore`, the revoked site was listed and connected.

**Cause.** A higher genesis version replaced any log.

**Fix.** A repair's number is its base plus a multiple of 1,000. `restore` refuses an unsigned version that is no such successor of the newest stored one, and `repair` can then [read the log](bug-256-repair-ignores-export.md), not the stale file.
A gateway runs its genesis file before any restore, so a replica does not start on one with a key that its log has revoked. A base version in the file was rejected, because a5dadaf could not read that.

**Cost.** Old disks with a later export as their genesis file need `--allow-loss`, if its number can be a stale repair's. Until the second repair, replicas route without a later edit that revoked nothing.

**Tests.** `TestRestoreRefusesRepairThatLacksLaterEdit`, `TestReplicaDoesNotStartOnRepairThatUndoesRevocation`. Seen to fail with the fix disabled. The reproduction passes, with `--allow removed-prefixes` added to its revocation.
