# NAT traversal and relay setup

Figures are simulated: the transport alone, seven gateways, 80 ms round trip on every tunnel. Each row switches one mechanism off and leaves the rest on.

## First contact

A first flow must be decided in two round trips, and the handshake and the probe take one each. That leaves none for a handshake with a relay, or for asking it for the peer's endpoint.
So the initiation itself is the signal, the relay adds the source endpoint that it sees, and it travels in an *envelope* that the static keys authenticate.
This also spares relays a session for every site that signals through them once.

| First request answered, requester unknown to the relay | Handshake with the relay first | Envelopes |
|---|---|---|
| Public to NAT | 280 ms | 200 ms |
| Relayed, one leg new | 400 ms | 320 ms |
| Relayed, both legs new | 480 ms | 320 ms |

320 ms is two round trips of the relayed path, the floor. Public to NAT exceeds two round trips by the detour through the relay, here 40 ms.
With the regional home relay dead, the detour through the other can exceed the 50 ms allowance. Only a relay that the site already sends to can reach it, so this remains.

## Rebinds

Detecting silence at the sender is not enough: a signal cannot reach the rebound uplink until the relay has heard from it, and by then the sender has backed off.
Now the first peer that sees the new endpoint reports it, and the rebound gateway repairs all its tunnels.

| Delivering again; the rebound site sends nothing of its own for 1 s | Silence only | With the report |
|---|---|---|
| The peer rebinds | 1.90 s | 1.20 s |
| The peer rebinds, two NATs | 1.94 s | 1.24 s |
| Both rebind | 1.94 s | 1.28 s |
| The sender rebinds, two NATs | 0.48 s | 0.48 s |

## Wrong guesses

- A signalled pong seemed to need no action. When both ends rebind, it carries an endpoint that the local NAT does not admit yet; without a punch in response, recovery took 1.88 s.
- A backoff capped at 1.6 s meets the 3 s rejoin target, and broke P6's 1 s in three random lab scenarios. A lower cap for all tunnels would multiply the signals for every dead tunnel that is
  probed once a second, so only a tunnel with repeated sends gets 400 ms.
- Two home relays seemed enough. With both paused, two NATed sites had a relayed path and could not punch, so a working tunnel was declared failed. Signals now also use the relay by which the peer was last heard.
- Route discovery avoided a metered uplink while an unmetered one had received within 2 s. Just after the wired uplinks failed, a message then took over 2 s. The last stage now uses 400 ms.

## Tunnels that reopened late

The audit found bindings that waited 4.7 s and 2.5 s for a tunnel to a peer behind NAT. The records were gone, but a seed determines the fault schedule.
In seed 31, `southwest-4` has only NATed uplinks, is rebound at 15.2 s and restarts at 47.3 s. Both of its home relays are dead until 51.2 s, so no signal could reach it for 3.9 s,
and the relay's start and the backoff explain the rest. Seed 7 was not identified. Two relays are dead and a split is active when the uplinks return, which fits the same cause.

Both schedules passed in the simulator without any fix. The lab's checker counts a NAT as blocked until a packet passes, so it cannot see this fault.

`TestTunnelsReopenAfterFaults` runs seven whole gateways in virtual time, and allows 1.48 s: a probe interval and eight round trips. About 1,380 of 2,000 seeds have a flow when the faults end.

| | Late seeds | Not open after 10 s | Median | p99 | Maximum |
|---|--:|--:|--:|--:|--:|
| Before | 100 | about 85 | 280 ms | over 10 s | over 10 s |
| After | 0 | 0 | 190 ms | 1,050 ms | 1,450 ms |

- Backup relays, with a signal for every probe of a tunnel with flows, removed every case that never opened. The 1.6 s backoff had let only every second probe signal.
- A relay trusted a tunnel for 2 s after its last packet, and so forwarded signals only to an endpoint that had been rebound. It now trusts it for 1 s.
- That passed 2,000 seeds by luck. After an unrelated change of probe phases, some took 1.9 s. The guess that the requester waited for its next probe was incomplete: with a 400 ms timer they still failed.
  A restarted site first contacted its home relays at a random phase, after the check that would have turned to the backups. It now contacts them at once.
- The test first took a probe's round trip, then its arrival, on the tunnel as the proof that it was open. Traces showed open tunnels waiting up to 2 s for a scheduled probe. It now reads the endpoints and NAT mappings.

The price shows under the audit's faults (seed 31, simulated, 70 gateways, before the last two rows below): a branch's control traffic rose from 256 to 273 kbit/s, and that of an idle metered uplink from 6.9 to 8.9 GB a month.

## Signals in a split

The backup relays made a split more expensive. Simulated: 300 gateways with 36 peers in all regions, three regions cut off one way, 6 to 12 s into the split. The rows are cumulative.

| Handshake and hole punching packets per second | Urgent | Routine | Avoidable flow-seconds |
|---|--:|--:|--:|
| Without backup relays | 32,600 | 0 | 670 |
| With them | 49,700 | 1,200 | 590 |
| Repeated sends without flows shorten only the first intervals | 45,300 | 700 | 581 |
| Later attempts without flows are routine and use one backup relay | 15,900 | 22,900 | 578 |
| Those take one tunnel to each relay | 16,100 | 17,100 | 576 |

Rejected without a measurement: no signals while the peer's public uplinks are silent too, which is exactly a failover to cellular; and one backoff per peer, under which the only working tunnel of four would wait 6 s.

## Retries after an outage

Seed 1271 of `TestTunnelsReopenAfterFaults` took 1.65 s: a site that had restarted during its outage reached its peer at once, but
its handshakes with the relays had backed off to 1.6 s. The first session after 2 s of silence now makes them due. Seeds 0 to 9,999 then passed.

## Linux NATs without an input filter

Conntrack records a packet that precedes the NAT's own mapping, and masquerade then picks another port; each retry refreshes the entry.
Between two kernel NATs in namespaces, the tunnel was still down after 60 s. With a hop limit of 2 on the opening packets, the whole test takes 6 s.

A hop limit of 2 does not open a carrier's NAT, and a higher one may reach the far NAT. Instead of searching for the right value, the side that
lifts its limit signals once more, and the other then lifts its own. Lifting it after the waiting message had been sent cost 360 ms instead of 240.

## Setup times in release 0.2

These are simulated: the transport alone, in virtual time, with a round trip of 80 ms on every tunnel and so 160 ms on a relayed path
(`go test ./internal/transport`, seven gateways). In the first five rows one home relay and all uplinks outside the path are dead.
Here a detour through a relay doubles the delay. A home relay near its site makes the signalled rows faster.

| From the first attempt until a request is answered | Round trips of the path |
|---|---|
| Public to public | 2 |
| NAT to public | 2 |
| Public to NAT | 2.5 |
| NAT to NAT | 3 |
| Relayed, through a home relay or to a public uplink | 2 |
| Relayed to a NAT through another relay | at most 3 |

| Event | Delivering again after |
|---|---|
| The sender's own NAT rebinds; the peer is public | 80 ms |
| The same; the peer is behind a NAT | 480 ms |
| The peer's NAT rebinds, or both do, and the peer sends nothing for 1 s | 1.2 to 1.3 s |
| Any combination of restarts, rebinds, pauses and outages at both ends has ended, with up to four of five relays lost. Tunnels with flows, whole gateways, 60 ms round trip (`go test ./internal/gateway -run Reopen -reopen-seeds 2000`) | Median 0.19 s, p99 1.05 s, at most 1.45 s |
| One uplink returns with a new address after 5 minutes of isolation; NAT to NAT, one attempt a second | 1.2 s |
| A hub with 3,000 NATed peers restarts (`go test -run '^$' -bench HubRestart ./internal/transport`) | 1.7 s for the last peer |
