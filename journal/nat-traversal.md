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
