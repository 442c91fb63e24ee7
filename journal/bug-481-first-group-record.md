# Bug 481: the record of a first group hides a loss

**Found by** a tester of the recent fixes (a model).

**Symptom.** Five replicas started on empty disks, and then heard a newer gateway. When one was given a backup, they formed a group on it unaided and reused a version number.

**Cause.** Before that evidence arrived, each had recorded that it predates the first group (bug 371), so four empty logs did not count as lost.

**Fix.** Five replicas that have never been members void the record when they may not form a group. Since the fix of bug 30, they also write it only after another site has stated version 1.

**Test.** `TestEvidenceOfEarlierGroupVoidsFirstGroupRecord` fails without the fix.
