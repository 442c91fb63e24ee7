# Bug 42: a label cancelled the automatic revert of a new policy

**Found by** a tester of edits and files (a model) and a tester of replication (a model).

**Symptom.** A label on a denial that was added with `--confirm-within` made it permanent, without a message.

**Cause.** An added entry is reverted only if unchanged, and labels were not reviewed.

**Fix.** The review compares each pending revert with and without the edit. Whatever the edit leaves alone and the revert no longer restores is the hazard `blocked-revert`:
an added policy, site, service or uplink, or an order. The rule is in the review, so logs replay as before. It holds if the gateway that plans the edit or the leader runs this release.

**Test.** `TestEditThatCancelsPartOfAnAutomaticRevertIsReported` failed without the fix. The tester's script no longer shows the bug.
