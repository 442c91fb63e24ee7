# Bug 224: a large edit is unknown at a 400 ms round trip

**Found by** a tester of the unreleased changes (a model).

**Symptom.** The rollback of an import of 2,000 sites exited with 3 on healthy links.

**Cause.** Two transfers of about six round trips each exceed the edit's 4.5 s.

**Fix.** Messages of the replicas' protocol from 32 KiB are compressed, for peers of this release. Dropping the edit's preconditions was rejected, because they detect concurrent edits.

**Cost.** The compression runs on the core's thread. An edit that does not compress takes as long as before.

**Tests.** `TestLargeEditCommitsInTimeOnLongRoundTrips`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
