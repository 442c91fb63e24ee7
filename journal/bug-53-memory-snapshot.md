# Bug 53: a resumed memory snapshot votes on an old log and reuses nonces

**Found by** the project's own documentation, as a limit.

**Symptom.** Three replicas without an acknowledged edit elected a leader. Two different messages were encrypted with one keystream.
The test of that found a third fault: a peer rejected the resumed process's handshakes as replays, so it stayed on its old keys.

**Cause.** The snapshot restores the process, its marker, its disk and its counters together.

## Fixed

- **Votes.** Each replica announces the last heartbeat at which it had a leader (`replica/progress.go`), and every Raft message carries the latest value of all five.
  A replica that is told of a later value than its own stops voting before it handles that message. The value advances only with a leader, so a resumed replica cannot catch up in isolation.
  All five values are written to the runtime directory before the own is announced, so they survive a restart of the process.
- **Sessions.** A peer whose session has been silent for 2 s answers an initiation with an old sequence number. In the test, the new session exists within 1 s.

- **Nonces.** From wire version 3, an outer layer encrypts the AEAD's output under an IV that depends on the packet (`transport/packet_cipher.go`). See below.

**Cost.** About 30 bytes in each Raft message, and ten writes to the runtime directory each second on a replica. An older release neither sends nor passes on the values.
The replay of an initiation to an idle peer costs one key exchange a minute, as that of an earlier process did already.

## Given up: votes among replicas that have not heard of it since the snapshot

Take replicas A to E, and a time t from which D and E hear nothing of the others.

1. A pauses at t. B and C commit nothing alone. A continues, and reaches only D and E.
2. A's snapshot is taken at t. A, B and C acknowledge an edit. A is resumed after the same time, and reaches only D and E.

A, D and E have the same memory, disks and messages in both. So have their clocks: whatever a hypervisor or NTP does to them after a snapshot, it does after a pause of the machine.
In 1 they are an intact majority that must take edits, and in 2 they must not. Four votes would separate the two, but P1 fixes three of five.

**The bound of the detection.** The value first had a resolution of one second, which left a window of 3 s. Now every heartbeat has its own.
It must still travel: to A with a heartbeat, back with the next response, and to D and E with the next heartbeat. With 10 ms of delay, in steps of 50 ms, a follower's snapshot was exposed from 0.3 s and a leader's from 0.2 s.

**Without a leader**, each Raft message that a replica receives adds a step to its value, so its pre-votes expose it too. A step ranks below any later heartbeat.
A resumed replica can regain its steps by exchanging as many messages with a replica that lacks the evidence, before it hears the one that has it. It cannot regain a heartbeat.
The cost is a write to the runtime directory for each such message, so `TestReplicaWithoutQuorumWritesNothing` now counts only the writes to the data directory.

**Open, not tried.** That regain, and probes that A sent after t, within the window or without any Raft message. The proof does not cover them, and using probes as evidence was not tried.
It could only shorten the window: the network may drop them all, which is execution 2 again.

The steps were reverted once, because their timing exposed [bug 441](bug-441-default-path-within-dwell.md), a separate fault of path selection.

A hypervisor's generation ID would separate the two executions where it exists. The gateway reads none: that needs a privilege beyond `CAP_NET_ADMIN` or a device that most supported kernels lack.
No virtual machine was available to test it, so that was not tried.

## The nonces of the first packets

A process that is resumed twice has the same key and counter both times, and seals its first packet before any peer can tell it so. Only the cipher can remove the harm.

| Option | Result |
|---|---|
| A synthetic IV composed of four AEAD calls (commit "Try a synthetic IV against repeated nonces", and its revert) | Works, but replaces the standard cipher, so a mistake would expose all traffic |
| Random bytes in each packet, as with XChaCha20-Poly1305 | Not built. They repeat unless the kernel knows of the snapshot. A full control packet of release 0.2 would also exceed 1,232 bytes on a relay's second leg |
| AES-SIV (RFC 5297) from Tink 2.9 | 7.5 µs and 14 allocations to seal and open 1,380 bytes, against 1.3 µs and none. It needs AES instructions |
| AES-GCM-SIV (RFC 8452) | Neither the standard library nor `x/crypto` has it, and the assembly module that was requested could not be obtained |
| **Chosen:** the standard AEAD, then AES on its tag, then a stream cipher with that block as IV | 2.6 µs, no allocation, no added byte, and no need for randomness |

The chosen layer is this project's own composition and is unreviewed. It is a bijection under independent keys, so a mistake in it can at worst leave the protection that existed before.

**Cost.** The cipher's time doubles, and a session holds two more key schedules. Measured alternately on three cores of a loaded AMD EPYC:

| | Without the outer layer | With it |
|---|---|---|
| Sealing and opening 40 bytes (ns) | 234, 243, 227 | 544, 483, 751 |
| `BenchmarkThroughput`, one TCP stream (Gbit/s) | 2.8, 2.6, 3.2 | 2.4, 2.2, 2.2 |
| wireguard-go in the same runs (Gbit/s) | 2.8, 2.7, 3.0 | 2.4, 2.1, 2.1 |

The unchanged wireguard-go fell alike, so the host's load hides the effect on throughput. By the cipher's time, each end pays about 0.7 µs more for a full packet.
A control packet costs about 0.15 µs more at each end, against the 9 and 4 µs that the simulator charges for sending and receiving it, so that model is unchanged. The hub benchmarks were not repeated.

**Given up: sessions with release 0.2.** That program decrypts with a keystream that only the session key, the path and the counter determine, and both resumptions start with the same ones.
A sender could only skip counters at random, which needs a kernel that knows of the snapshot, and which the peer counts as lost packets.

## Tests

`TestReplicaResumedFromMemorySnapshotDoesNotVote`, `TestResumedReplicaDoesNotVoteWithOneThatHeardItWithoutLeader`, `TestResumedSnapshotGetsNewSession` and `TestResumedSnapshotRepeatsNoKeystream` fail without the fixes. `TestPauseAndRestartAreNoRollback` is the control.
`TestPacketCipherMatchesTestVectors` compares with an independent implementation, and `TestRepeatedNonceRevealsNoRelationOfTags` covers a relay's legs.
Expected failures: `TestResumedReplicaDoesNotVoteWithThoseCutOffSinceItsSnapshot` and `TestResumedSnapshotRepeatsNoKeystreamToSecondRelease`.
