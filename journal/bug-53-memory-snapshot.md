# Bug 53: a resumed memory snapshot votes on an old log and reuses nonces

**Found by** the project's own documentation, as a limit.

**Symptom.** In the test, three replicas without an acknowledged edit elect a leader. The reuse of nonces follows from the code, and has no test.

**Cause.** The snapshot restores the process, its marker, its disk and its clocks together.

**Open; no attempt was built.** The machine is in the same state as after a pause that its clock did not see, so it cannot detect this alone.
Peers that remember its acknowledgements are on the other side of the split. Demanding four votes would close it, but two failures would then stop edits.
A hypervisor's generation ID would tell, but only where the hypervisor and the kernel expose one.

**Tests.** Expected failure: `TestReplicaResumedFromMemorySnapshotDoesNotVote`.
