# The transport's cost per packet and per first contact

With 1,506 processes on one machine, the transport took a third of the gateways' user time, and the burst of first contacts overloaded the host.

Real-process figures are from three runs of about 760 gateways (`veltora`, scale 0.25) on 22 virtual AMD EPYC cores. The compared builds ran side by side in one
cluster, each on a different third of the branches in each run. Shares are from `perf`, and are of a branch's whole CPU time, the kernel included.

| | Before | After |
|---|---|---|
| A branch's CPU time in the first 15 s | 205, 194, 179 ms | 195, 185, 168 ms |
| The transport's share from 3 to 10 s | 30.8, 30.6, 30.2% | 24.4, 23.1, 22.6% |
| A branch in the steady state, of a core | 0.592, 0.556, 0.536% | 0.568, 0.540, 0.510% |
| The transport's share of that | 15.2, 14.1, 14.1% | 7.3, 9.5, 9.4% |
| `BenchmarkHub`, 3,000 peers, alternating runs | 40.2, 31.0, 32.4% | 32.4, 29.6, 30.6% |
| All its peers back after a restart | 5.3, 3.8, 4.1 s | 2.8, 1.8, 2.2 s |

The hub still misses its 25%.

## Per packet

A hot benchmark had shown 0.55 µs, so this path was never tuned. But every process is cold when it wakes, and each dependent load costs about 0.6 µs.
A packet walked the configuration to validate its path, then a built-in map, the peer, the tunnel, the session, a list of streams, the stream and the cipher.

It now reads four objects: a slot of `mesh.SiteMap`, the peer with its tunnels and their validity inline, the session with its streams inline, and the cipher.
The replay window records skipped counters instead of accepted ones, so a packet in order touches no bitmap. These changes were measured only together.
A hub's heap per peer with one tunnel grew from 2.4 to 3.6 kB.

What remains is one miss for each object. The standard library allocates a cipher's 760 bytes by itself, so they cannot share the session's page.

## First contact

| Change | Gain alone |
|---|---|
| CIRCL's X25519 instead of `crypto/ecdh` | Scalar multiplications from 12.6 to 8.5% of the CPU time. `BenchmarkHandshake` from 741, 725, 766 to 559, 554, 547 µs |
| Discard a peer's setup state when it has no work, instead of visiting it on every tick for 5 s | From 1.5 to 0.3% |
| Send the further copies of a response as routine packets | At most 1%, with the same number of context switches. Reverted |

The five scalar multiplications of each end are the minimum for Noise IK; no base multiplication is repeated. A handshake allocates 23 kB at each end, mostly inside the Noise library.
Its ciphers and the setup tags each cost 0.7%, and were left alone. Handshakes and signals are about a tenth of the packets of a normal start (simulated, 300 gateways).

## Slow peers

Delay multiplies the packets of a start, so an overloaded host makes more work for itself. Simulated: 300 gateways, all initial flows at once, packets per branch in the first 10 s.
There are 2,260 without added delay. With 400 ms more on every round trip, cumulatively:

| | All packets | Initiations and responses | Envelopes, signal requests and deliveries |
|---|--:|--:|--:|
| Before | 9,660 | 890 | 2,120 |
| [Backup relays](nat-traversal.md), and a first retry that follows the latest handshakes' durations | 9,410 | 720 | 2,720 |
| Only tunnels with flows use backup relays early; a repeated signal does not restart the peer's checks | 8,060 | 710 | 1,620 |

The rest starts outside the transport: the first checks time out after 300 ms, and the selector then tries relays and cellular uplinks, whose holes must be punched.
A wrong guess was that each opened tunnel restarts too many checks. Not reporting opened tunnels at all gave 8,430 packets.
