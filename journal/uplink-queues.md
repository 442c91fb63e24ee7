# Full uplinks, GRO and floods

Figures are from real packets, between gateways in network namespaces, on a heavily shared machine.

## A full uplink

The one goroutine that reads the device waited for buffer space, so a full uplink stalled all. With four times a shaped 20 Mbit/s offered, voice on the *other* uplink lost
412 of 471 packets. Dropping instead of waiting cures that, and leaves a queue of seconds on the full one.

A send buffer sized from the inventory's capacity is wrong whenever a shaper or modem is slower: 10 ms of 1 Gbit/s is 500 ms at 20 Mbit/s. So the limit follows the measured drain rate.

| TCP through 20 Mbit/s, one run each | Goodput, Mbit/s | Path's round trip | Path's loss |
|---|---|---|---|
| 1 stream, before | 18.2 | 599 ms | 0% |
| 1 stream, 25 ms limit | 18.1 | 22 ms | 0.3% |
| 16 streams, before | 18.3 | 3,139 ms | 0% |
| 16 streams, 25 ms limit | 18.1 | 25 ms | 7.8% |

The drops come after encryption on purpose: they are then loss samples, and the selector sees a full uplink. The scheduler later replaced this (`scheduler.md`).

What went wrong on the way:

- The socket is also charged for packets that wait for address resolution. One dead next hop would look like a queue that never drains, and block the uplink.
  Comparing the charge before and after a send cannot tell the two apart on a NIC, which frees packets later. The forwarder counts unresolved neighbors instead.
- The limit rose only after a drop. Once a slow moment had lowered it, messages stayed small.
- Voice lost 113 of 300 packets, in every run. It was not the limit, as first guessed: a small datagram ended a message of large ones and was dropped with them.
- Reading the interface queue's own drop counter, to avoid `IP_RECVERR`, accounted for 3,658 of 27,000 drops, because it counts a segmented message as one.

## GRO

The kernel decides whether to coalesce from a socket chosen by hash, and classifies the merged message once. Without `UDP_GRO` every segment is received singly. Passing
datagrams between readers cures the loss but not the wait for a tick. The kernel merges only equal IP headers, so each class got its own hop limit, and all three sockets
`UDP_GRO`. Passing remains for paths that rewrite hop limits. Now every peer is coalesced, not a third of them, which is the likely cause of the gain with GRO.

| Four alternating runs each: median (range) | Before all changes on this page | After |
|---|---|---|
| One TCP stream, underlay segments and GRO merges, Gbit/s | 3.12 (2.42 to 3.59) | 4.12 (3.83 to 4.71) |
| One TCP stream, veth passes messages whole, Gbit/s | 5.28 (4.97 to 5.44) | 5.30 (4.78 to 5.50) |
| 64-byte packets delivered, kpps | 79 (71 to 82) | 160 (151 to 176) |

## One host's flood

A fixed share for each host would cap a proxy on an empty table. A dynamic threshold needs no count of hosts and always leaves room.

That alone left the device's queue, which drops everybody's packets. Connections of another host that failed during a flood of small packets:

| Design | One flow | New flows |
|---|---|---|
| Before | 25 of 100 | 69 of 100 |
| Shares of the table and queues | 4 of 14 | 1 of 58 |
| And batched reads, with shedding | 2 of 128 | 1 of 58 |
| And a long device queue during the flood | 0 of 200 | 0 of 200 |

A queue that is always long would hold 512 MB of offloaded TCP. A forwarder that gets less CPU time than the flood's sender still fails connections: 26% on an oversubscribed machine.

## Stuck flow streams

With 100 clients that never read and 30,000 flows, the gateway took 1,341 MiB. One shared backlog limit left 402 MiB, and applying it after 200 ms instead of 1 s left 360.
The rest was each blocked write's encoding of 1,024 events. With 64 a response it is 173 MiB. One limit for all streams, reading or not, would disconnect healthy ones whenever every flow moves.
