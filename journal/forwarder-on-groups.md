# The forwarder on path groups

This is step 3 of [the switch](path-groups.md#the-switch). Figures are from real processes in network namespaces, on five virtual Intel Xeon cores of a busy host.
Each is the median of three runs that alternate with `ea1317e`, unless it says otherwise. The current ones are in `docs/performance.md`.

## Problem

The forwarder asked the routing core for each new flow, waited for two syncs, and kept an entry of 1.5 KB. `conntrack` replaces the entry, but the plan left open how packets wait,
how users still see single flows, and what a table for 2 million flows costs a branch with 200.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a packet waits for a group or an answer | A held flow is at exactly one stage: queued for the core, with the core, or being tracked again | A timeout of its own. An answer could then come between a packet's verdict and its being held |
| How the history and the metrics see a forwarded flow | The forwarder scans the connections of a group that has moved, off the core | An event in the core for each flow, which makes failover depend on their number. So the Flow API's watchers do not see these flows |
| The size of the index | It grows and shrinks with the connections, and the capacity follows the memory | A fixed index, which a small branch pays for in full |
| A full table | Half-open, unanswered and closed connections end first, and then idle TCP ones | Only the first three: hosts that vanish with open connections would block new ones for hours |
| Replies to a site that has left its service | The connection leaves that site's mirror, and joins a group of the local site | Moving the mirror, which only its owner may do |
| A pair's backup takes over a UDP flow that the peer says the pair opened | It believes that once its own host has sent | Believing it at once, which lets a denied site name itself the responder. The pair shares no cookie key |
| The limit on a flow's copies | Stays with the flow, in a bounded table | One for the group, which one fast flow would use up for all |

## Results

| | `ea1317e` | On groups | Target |
|---|--:|--:|--:|
| Disk writes for a flow, at 40 a second | 9.8 KB | 0 | 0 |
| First round trip with an fsync of 50 ms, p50 and p99 (ms) | 101, 117 | 0.87, 2.0 | 1 |
| The same for a payment during another host's port scan | 171, 253 | 0.74, 1.3 | |
| New flows a second on two cores, of 65,000 offered | 24,600 | 65,000 | 65,000 |
| Of 160,000 offered | 21,000 | 92,500, after 459 ms in the socket's queue | No fewer |
| CPU time for a flow (µs) | 85 | 22 | |
| Bytes for each of 100,000 flows, at the branch and the hub | 1,656, 1,415 | 251, 304; 175, 178 with a million | 400 |
| 100,000 flows deliver after a restart, on 10 Mbit/s (s) | 9.1 | 0.3 | 0.5 |
| Failover of a hundred flows, and of a million (s) | | 0 to 0.2 for both, with standbys | Equal |

A real hub with two cores and three branches took 2 million flows at 100,000 a second, without a drop, in 354 MB (one run). `BenchmarkHubWithManyPeers` opened 2 million from 3,000 sessions
at 183,000 a second, and at 227,000 when the host was quieter, on five cores that also made the load. It has no routing core and no probes, so the target of 200,000 on eight cores with 3,000 live peers is not shown.

## One TCP stream on one core

The target is 4.5 Gbit/s. One series of the final code meets it, and one does not. The host's noise is about as large as each step, so each row has its own baseline.

| Step | Gbit/s | `ea1317e` in the same series |
|---|--:|--:|
| Each segment tracked alone (one run) | 3.2 | 3.8 |
| A batch of one connection's segments tracked as one packet (`de0d65ce`) | 4.0 (3.6 to 4.8); wireguard-go 2.2 | 3.6 |
| With the standby's hooks | 3.7, and 3.4 in the next series | 3.7 |
| TCP checksums left to the far kernel (`6ee7266b`) | 4.0 (3.8 to 4.7) | 3.9 (3.3 to 4.3) |
| The same code on a quieter host (five runs) | 4.9 (4.0 to 5.3) | 4.1 (3.8 to 4.8) |

The last step removes two passes over the data: the sender no longer sums each segment, and the receiver no longer verifies it before coalescing. It applies only to segments that the kernel passed
without a checksum, so none that a host computed is lost. The cipher is now about 30% of the profile, and most of the rest is the kernel. The next step would be AES-GCM with VAES instructions, which Go's library does not use.

## Costs

- Under a flood of small packets that exceeds its one core, a gateway delivered 224,000 a second against 275,000, with overlapping ranges. The profiles show no new hot spot:
  reading packets, of which half are then discarded, takes 58% of the core, and took 46% when the scheduler's goroutine competed for it.
- An idle ping takes 0.70 ms against 0.55. The cause was not found.
- A flow's first packet has 16 bytes more. At 12,000 new flows a second, which exceeds a declared capacity of 10 Mbit/s, 1% to 2% got no reply, where 0.3 lost none. At 8,000 all got one.

## Found on the way

- `TestGROMergesNoControlPacketIntoData` failed in about 1 of 30 runs on a loaded host. The cause was not coalescing: a handshake arrived after a port's sockets were bound and before their selector was attached.
  `udp.ListenGroup` now discards what is queued by then.
- [Bug 523](bug-523-listening-client-stalls.md) has ended, and [bug 635](bug-635-restart-returns-to-unhealthy-master.md) is narrower. [Bug 820](bug-820-two-holders-after-a-reboot.md) is new.
- The restoration of a million connections runs in the core's first task, which logs one stall. It belongs before the loop starts.
