# Sessions, the packet header and restarts

Figures are from the transport's in-memory test network (simulated; seven gateways unless stated) and Go benchmarks on shared virtual AMD EPYC cores.

## Problem

Probes use most of a branch's 200 kbit/s, so every header byte counts. A hub has 3,000 peers with several paths each, and must have them all back within 3 s of a
restart. It then knows none of them, and cannot address those behind NATs. No wall clock may be trusted.

## Decisions

**One session per peer, one counter per path.** A session per path multiplies handshakes. One counter for all paths, as in WireGuard, lets a burst on a fast path push
a slow path's probes out of the replay window, which looks like a failure. Putting the path into the nonce gives each path its own sequence at no cost on the wire, authenticates
the path, and gives the forwarder loss counts. The two rejected designs were not built.

**The header names the sender** (site ID and key ID, 4 bytes) instead of holding a random receiver index. The header is 9 bytes, against WireGuard's 16. A restarted gateway can
answer any stale packet with an initiation to the right key, through the peer's existing NAT mapping, so there is no unauthenticated reset message and no timeout.
The cost is that site IDs are visible. 3,000 NATed peers are back after 1.7 s, of which 1.5 s is the handshake budget; the hub holds 2.4 kB per peer with one tunnel each.

**A tag from the static keys replaces cookies.** With the sender known, an HMAC under the two sites' static secret rejects outsiders before any key exchange, with no extra round trip under load.

**Replayed initiations are harmless instead of detectable.** An initiation creates only an unconfirmed session.

**X25519 with cached keys.** `noise.DH25519` derives a public key for every exchange: 10 scalar multiplications for each end. Keeping the parsed keys and the static secret leaves 4, plus 1 at first contact.
Copies of an initiation on other paths, and retries, cost none.

| `BenchmarkHandshake`, both ends, alternating | Runs |
|---|---|
| `noise.DH25519` | 1.51, 1.34, 1.31 ms |
| Cached keys | 0.61, 0.61, 0.62 ms |

Sending and receiving a 24-byte message takes 0.55 µs together, and 2.2 µs through a relay, with no allocation. A packet's system calls cost about 4 µs, so this was not tuned.

## What failed

Tests that dropped each single packet of a first handshake passed. Random schedules of restarts, rebinds, rekeys, loss and delays of up to 12 s
(`-fault-seeds`) then failed on 4 of 1,500 seeds, and on 6 of 3,000 after the first fixes. Now 3,000 pass.

- To resist forged packets, a gateway ignored unknown sessions for 2 s after any activity, including its own handshake. If the confirmation was lost, both ends waited. The lab saw this as P6 violations of 2.2 s.
- After a restart, a new session has the old one's key ID once in 256 times. The peer's packets then failed authentication instead of starting a recovery.
- A delayed initiation evicted the unconfirmed session, and a delayed confirmation reactivated a session that the peer had dropped. Now the responder answers the confirmation, and an initiator that hears nothing for 1 s starts again.
- The suppression of duplicate replies ignored the packet type, and swallowed a response that followed an initiation within 100 ms.
- The lab found that a relay panicked when it released a held full-size packet, on a size check meant for callers.

## Limit

The budget of 2,000 handshakes a second is about 60% of a core. A hub with 30,000 peers needs 15 s for a simultaneous cold start.

## Processors without AES instructions

Go's AES is then neither fast nor constant-time. Sealing 1,380 bytes on one core of the development machine, one run each:

| | With AES instructions | `GODEBUG=cpu.aes=off` |
|---|---|---|
| AES-256-GCM | 1,773 MB/s | 97 MB/s |
| ChaCha20-Poly1305 | 1,355 MB/s | 1,318 MB/s |

ChaCha20-Poly1305 everywhere would cost most hubs a quarter, so the handshake selects it only if one end lacks the instructions.
