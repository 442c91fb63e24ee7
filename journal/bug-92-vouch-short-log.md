# Bug 92: `vouch` accepts a log without its last records

**Found by** a tester who followed earlier leads (a model).

**Symptom.** With the last writes of a log zeroed or dropped, `vouch` succeeded and version 2 was used twice. The two replicas with the first version 2 then showed as healthy voters.

**Cause.** The log is padded with zeros, so lost records look like its end. Raft also keeps a committed entry silently if the leader has another.

**Fix.** `replica.position` records each synced entry before it is acknowledged. `vouch` refuses a log that is behind it, or behind the `version_file`.
If the operator vouches for a disk that lost all of these, a replica that meets a contradicting entry rejoins, reports the two contents, and takes the next version as a snapshot.

**Cost.** One more synchronous write for each edit at each replica. Its latency was not measured.

**Tests.** `TestVouchRefusesLogWithoutItsLastSyncedEntry`, `TestVouchRefusesLogsBehindTheVersionFile`, `TestVersionWithTwoContentsIsReportedAndReplaced`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
