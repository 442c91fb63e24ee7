# Bug 372: a restore from disk images is refused, and then drops the history

**Found by** a tester of the recent fixes (a model).

**Symptom.** Replicas on images of an earlier version were said to have restarted from lost data, and `--allow-loss` dropped every history entry and outcome.

**Cause.** The check of bug 30 took three intact logs without the signed version for another history. An image keeps inodes and birth times, so it looks intact.

**Fix.** The restore proceeds if the gateway reached the signed version by edits from the log's version. If it got a snapshot, the two cases are equal: the refusal then states both, and `--allow-loss` keeps the history and the outcomes.

**Test.** `TestRestoreFromDiskImagesKeepsTheHistory`.
