# Bug 53: a resumed memory snapshot votes on an old log and reuses nonces

**Found by** the project's own documentation, as a limit.

**Symptom.** Three replicas without an acknowledged edit elected a leader. Two different messages were encrypted with one keystream.
The test of that found a third fault: a peer rejected the resumed process's handshakes as replays, so it stayed on its old keys.

**Cause.** The snapshot restores the process, its marker, its disk and its counters together.

## Fixed

- **Votes.** Each replica announces the last second in which it had a leader (`replica/progress.go`), and every Raft message carries the latest value of all five.
  A replica that is told of a later value than its own stops voting before it handles that message. The value advances only with a leader, so a resumed replica cannot catch up in isolation.
  All five values are written to the runtime directory before the own is announced, so they survive a restart of the process.
- **Sessions.** A peer whose session has been silent for 2 s answers an initiation with an old sequence number. In the test, the new session exists within 1 s.

**Cost.** About 30 bytes in each Raft message, and one write to the runtime directory each second on a replica. An older release neither sends nor passes on the values.
The replay of an initiation to an idle peer costs one key exchange a minute, as that of an earlier process did already.

## Given up: votes among replicas that have not heard of it since the snapshot

Take replicas A to E, and a time t from which D and E hear nothing of the others.

1. A pauses at t. B and C commit nothing alone. A continues, and reaches only D and E.
2. A's snapshot is taken at t. A, B and C acknowledge an edit. A is resumed after the same time, and reaches only D and E.

A, D and E have the same memory, disks and messages in both. So have their clocks: whatever a hypervisor or NTP does to them after a snapshot, it does after a pause of the machine.
In 1 they are an intact majority that must take edits, and in 2 they must not. Four votes would separate the two, but the brief fixes three of five.

**Open**, because the proof does not cover them:

- D and E heard of A for under 2 s after t (3 s if both have restarted since), or only while there was no leader. The value has a resolution of one second, and a finer one was not tried.
- A hypervisor can tell the guest through a generation ID. The gateway reads none: it needs a privilege beyond `CAP_NET_ADMIN` or a device that most supported kernels lack, and no virtual machine was available to test it.

## Open: the nonces of the first packets

A process that is resumed twice has the same key and counter both times, and seals its first packet before any peer can tell it so. No rule on sessions prevents that.
A cipher that tolerates a repeated nonce would remove the harm, so this is no proof.

**Attempt** (commit "Try a synthetic IV against repeated nonces", and its revert). Neither the standard library nor `x/crypto` has such a cipher, so it composed one from four AEAD calls.
The keystream no longer repeated. `BenchmarkTransfer` (1,380 bytes, a loaded AMD EPYC, alternately) took 5.4, 5.1 and 4.9 µs against 2.2, 2.9 and 3.1 µs.
It was reverted because a mistake in an unreviewed cipher would expose all traffic of every mesh, while the bug exposes one round trip of a resumed machine, or more while its peer's answers are lost.
So the attempt did not fail its test, and this case is open by that judgement.
Not tried: a random nonce of 24 bytes in each packet, with XChaCha20-Poly1305 from `x/crypto`. It differs between two resumptions where the kernel reseeds or the processor supplies randomness, and would shrink every path's MTU.

## Tests

`TestReplicaResumedFromMemorySnapshotDoesNotVote` and `TestResumedSnapshotGetsNewSession` fail without the fixes. `TestPauseAndRestartAreNoRollback` is the control.
Expected failures: `TestResumedReplicaDoesNotVoteWithThoseCutOffSinceItsSnapshot` and `TestResumedSnapshotRepeatsNoKeystream`.
