# Bug 33: an automatic revert put a denial behind an allowing policy

**Found by** a tester of edits and files (a model).

**Symptom.** After two unconfirmed deletions, or an `add --before` during an unconfirmed move, the reverts gave an order in which a denied flow opened.

**Cause.** Each revert restores positions relative to the policies of its own time, and no review saw its result.

**Fix.** Only one edit that moves or deletes policies may wait, and a position that a revert would change is refused. Every edit is also reviewed as it would act after each pending revert,
and after all of them, oldest and newest first; a hazard there is `blocked-revert`. Other subsets of three or more waiting edits are not tried. The rule is in the review, so logs replay as before. It holds if the gateway that plans the edit or the leader runs this release.

**Test.** `TestHazardThatFollowsAutomaticRevertsIsReported` and `TestNoFlagAllowsAnEditThatAnAutomaticRevertWouldUndo` failed without the fix. The tester's script no longer shows the bug.
