# Duplication and parity in the forwarder

A blackhole cost a call 140 ms, which is near the floor of detection. The forwarder now sends a critical flow's packets on two paths.
All figures are real packets between real gateways in network namespaces, on one shared machine with 32 virtual EPYC cores. The underlay adds no delay.

## Recognizing the second arrival

Only the last option was built.

| Option | Assessment |
|---|---|
| A hash of the packet | Needs no header, but discards an application's own identical retransmission |
| A sequence number for each flow | The flow's state can be evicted or superseded between the two arrivals. Later IP fragments and ICMP errors have none |
| A sequence number for each sending process | 5 bytes on duplicated packets only, which the default MTU still fits, and 4 KiB for each peer. Independent of bindings and keys |

Packets wait before encryption. So a receiver could deliver one of the two, restart, and get the other under its new keys. A numbered packet's route therefore names the receiving process.

## Faults

`go test ./internal/dataplane/forwarder/e2e -run LosesNothing -trials 20`: 20 branches with three uplinks each send 100 packets/s to one echo server, in a mesh of 25 gateways.
The trials share that server, so they are not independent: it pools their loss. No packet was delivered twice in any run.

| Trials that lost a packet, of 20 | First run | Copies exempt from rate limits | At 7c70dd4, with later changes of the core |
|---|---|---|---|
| Blackhole; outbound only; inbound only | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| 20% loss | 4, and 7 in a repetition | 0 | 0 |
| Second failure after 10 s, `auto`, unmetered third uplink | 0 | 1 | 0 |
| Likewise, `always`, metered | 0 | 6 | 0 |
| Likewise, `auto`, metered | 20, with 7 to 12 packets each | not run | not run |

- **20% loss.** The first guess, a pair that shares an uplink just after boot, was wrong: all pairs were disjoint. In the repetition, every failed trial had its copies
  on the carrier on which most other branches had their loss. Copies obeyed the rate limits of priority 2, which loss lowers. Exempting them ended the failures; the limits themselves were not logged.
- **The second failure is unexplained.** In those seven trials the first failure was of the broadband uplink. No copies followed the drop of that path,
  and the second failure cost 1.1 to 1.2 s. The third path may have inherited blame from other branches' failures. Nothing was changed for it, so the last run does not show that it is fixed.
- **`auto` with a metered third uplink** sends no copies while the first path is healthy, by design. The case was removed from the test.
- **Relays.** Two attempts at a namespace test got no copies within 60 s: one with a single direct path, and one whose known relayed paths all shared the remote uplink.
  Copies through a relay are tested only between forwarders on loopback sockets.

## Parity on one path

A site with one working uplink has no second path. Commit 99b5a43 follows every four packets of such a flow with their exclusive or, and 7789d71 removes that.

`go test ./internal/dataplane/forwarder/e2e -run '^$' -bench LossProtection -benchtime 1x -v` at that commit, before copies were exempt from rate limits.
Three runs of 3,051 packets of 160 bytes for each cell; the last two ran at once. Every uplink loses outbound packets independently.

| Residual loss (range of the runs) | No protection | Parity on one path | Copies on two paths |
|---|---|---|---|
| 1% random | 0.82% (0.72 to 0.95) | 0.02% (0 to 0.07) | 0 |
| 5% random | 5.3% (5.1 to 5.5) | 1.1% (0.7 to 1.4) | 0.44% (0.29 to 0.59) |
| 20% random | 19.9% (19.1 to 21.0) | 12.5% (12.3 to 12.7) | 6.6% (4.0 to 11.5) |
| 200 ms every 2 s | 9.8% | 9.3% | 0 |
| Round trip, median | 0.6 to 1.0 ms | 0.6 to 1.0 ms | 0.6 to 1.0 ms |
| Round trip, p99.5 | 2 to 6 ms | 11 to 31 ms, once 227 ms | 2 to 8 ms, once 137 ms |
| IP bytes for each packet | 245 | 314 to 322 | 488 to 524, once 390 |

The 11.5%, 137 ms and 390 bytes are one run, in which over 40% of the copies were not sent. That fits the rate limits above.

Parity is not in `auto`. It does win one case: under 1% random loss it brings a call within a loss limit of 0.5%. At 5% and 20% the call stays beyond that limit,
and in a burst parity restores almost nothing. For that it adds 31% to every critical flow without a second path at all times, often on a last uplink that is cellular or full,
and a restored packet is up to three packet intervals late. To span a burst of 200 ms, interleaved groups would delay it by 600 ms.

[Bounded later](noisy-lines.md), and since [built](repair.md): parity only on unmetered uplinks and only while the receiver reports random loss. It would keep the gain at 1% and cost a healthy path nothing.
The commit also lacks a negotiation with older peers, and tests of its own.
