# Bug 32: an automatic revert undid a later write of the same value

**Found by** a tester of edits and files (a model) and a tester of replication (a model).

**Symptom.** After `set sla.latency=70ms --confirm-within 3s`, the same `set` without the flag was acknowledged and then reverted.

**Cause.** A later write was detected by its value.

**Fix.** The review computes each pending revert, and refuses an edit of which it would undo any part; the error names `edit confirm`. That also covers a file, an import or a move that finds
its change in effect already. The rule is in the review, so logs replay as before. It holds if the gateway that plans the edit or the leader runs this release.
Dropping the field from the undo record instead would have needed a feature level, and would miss commands that submit nothing. Cost: while an edit waits, every edit is reviewed.

**Test.** `TestNoFlagAllowsAnEditThatAnAutomaticRevertWouldUndo`, `TestLeaderReviewsEveryEditWhileOneAwaitsConfirmation` and `TestCommandThatRepeatsAnUnconfirmedEditIsRefused` failed without the fix. The tester's script no longer shows the bug.
