# One encryption for each packet

## Problem

The outer layer that protects a [resumed memory snapshot](bug-53-memory-snapshot.md) runs a whole AEAD again and discards its tag. It took 18% of a receiver's CPU at `ea1317e`.

## Options

The parts, for 1,380 bytes with AES-256, in one run on a busy virtual AMD EPYC: GCM 467 ns, its hash alone 312, CTR alone 282, and CTR with `cipher.NewCTR` for each packet 378 with an allocation of 512 bytes.
So the hash costs as much as the cipher, which was the wrong guess: removing an encryption saves far less than a third.

| Option | At each end, from those parts | Result |
|---|--:|---|
| Wire version 3: GCM twice | 934 ns | |
| **Chosen:** SIV, with GCM's hash as the MAC and GCM as the stream cipher | 779 | No allocation, no added byte, one code path for both AEADs |
| SIV with `cipher.NewCTR` | 690 | Not built. 512 bytes of garbage for each packet, and slower below about 600 bytes |
| SIV with a CTR that can seek | 594 | The standard library hides `XORKeyStreamAt`. It needs assembly of our own |
| One AEAD under a transmitted synthetic nonce | 779 to send, 467 to receive | Not built. It adds 8 bytes to every packet |

`go test ./internal/transport -run - -bench SealAndOpen`, commit `78abb21b`, one idle core, median of six, in ns for both ends together:

| | Version 3 | Version 4 |
|---|--:|--:|
| AES, 1,380 bytes | 2,163 (2,044 to 2,486) | 1,749 (1,734 to 1,827) |
| AES, 64 bytes | 553 | 527 |
| ChaCha20, 1,380 bytes | 2,948 | 2,762 |
| ChaCha20, 64 bytes | 730 | 782 |

That is about 0.2 µs of the 2.9 µs that a packet takes at 3.8 Gbit/s, so by itself it cannot reach 4.5 Gbit/s. Throughput was not measured, because no gateway speaks version 4 yet.

## Construction

The keys are those of version 3. The MAC is the tag of the direction's AEAD with the packet's nonce, with the header as its plaintext and the packet's plaintext as its associated data.
A packet without plaintext keeps its associated data, and sets the nonce's first bit. AES encrypts that tag, and the first 12 bytes of the result are the nonce of the keystream.

The composition is the published one, but this instance is the project's own, and **it is the only layer**: unlike version 3, a mistake in it could expose traffic. The test vectors come from Python's `cryptography` package.

## Review

A model-made review by another author, before version 4 was advertised, found no fault. It is no proof.

| Question | Finding |
|---|---|
| Do the vectors follow from the description? | A second program, with plain AES-CTR and ChaCha20 for the keystream, gave both. The form without plaintext had no vector, and now has two |
| Is the MAC a PRF when a nonce repeats? | Under one nonce the header's encryption is a bijection and the hash covers both lengths, so the input is injective. The hash is almost XOR-universal, and only its AES encryption is sent |
| Can the two forms of the input collide? | Not with the flag. No packet type sets that bit, which a test now checks for all 256 first bytes |
| The directions share the tag key and the stream key | Their MAC keys differ, so a reflection fails. With 2²⁸ packets each way, two 96-bit IVs collide with a probability of 2⁻³⁹. That would expose the XOR of two plaintexts, which version 3's inner layer hid |
| Does a resumed snapshot repeat a keystream? | Only for the same nonce, header and plaintext, which is the same packet. `TestResumedSnapshotRepeatsNoKeystream` now runs on version 4 with both ciphers |
| Is unauthenticated plaintext released? | No: it is decrypted into scratch, and all 128 bits of the tag are compared in constant time. Both discarded tags stay in memory |
| AES without instructions is not constant-time | The tag key alone then is at risk. Without it the tag is plain Poly1305's, and the IV is still pseudorandom while nonces are unique |
| Can the ends disagree on the construction? | Both take the lower of two versions that the handshake encrypts, and a session's keys serve one version |
