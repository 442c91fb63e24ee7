# Bug 36: `match={}` and `sla={}` were ignored

**Found by** a tester of edits and files (a model).

**Symptom.** `policy set NAME match={}` was acknowledged, and the rules stayed.

**Cause.** Assigning `{}` only makes the record exist. Merges, reverts and committed edits depend on that.

**Fix.** `set` removes the record first, and the review refuses an assignment from an API client that would keep fields. The rule is in the review, so logs replay as before. It holds if the gateway that plans the edit or the leader runs this release.

**Test.** `TestEmptyRecordClearsItsFields` and `TestNoFlagAllowsAValueThatWouldBeIgnored` failed without the fix. The tester's script no longer shows the bug.
