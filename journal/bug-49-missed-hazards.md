# Bug 49: three hazards passed the review

**Found by** a tester of edits and files (a model) and a tester of replication (a model).

**Symptom.** A denial of `0.0.0.0/0,::/0`, a change of region that shadowed a denial, and an edit that conflicted with one in flight for 10 s were acknowledged.

**Cause.** Only an empty rule counted as denying everything. Shadowing was not checked for inventory edits. Proposals expired while they could still commit.

**Fix.** A denial is total if it covers every prefix of the inventory. Shadowing is checked when a region changes, with each version's own regions.
Proposals of the current term no longer expire, which an earlier commit had already changed.

**Test.** Three new cases of `TestReviewNamesWhatAnEditNewlyHarms` failed without the fix, and `TestReviewSeesAProposalOfAnyAge` fails on release 0.2. Both scripts pass.
