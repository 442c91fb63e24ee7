# Bug 37: a leader whose disk hangs stops all edits

**Found by** a tester of replication (a model), and a tester of the transport (a model).

**Symptom.** All edits were unknown and no revert ran, while the replica showed `leader` and `ready`.

**Cause.** Heartbeats need no disk, and no write had a timeout.

**Fix.** `store.Monitor` reports a job that has waited 2 s in a write or in the queue. Computing does not count, or a long review would depose each leader in turn.
The replica then steps down, does not campaign, answers no heartbeat and shows `storage_failed`. Any gateway is then not ready.

**Cost.** A single write of over 2 s at the leader causes an election. An idle gateway notices nothing until it writes.

**Tests.** `TestLeaderWhoseDiskHangsIsReplaced`, `TestFollowersWhoseDisksHangCountTowardNoQuorum`. Seen to fail with the fix disabled. Both reproductions pass.
