# Two gateways on one LAN

[Clusters](clusters.md) have since replaced this design.

**Problem.** A site has one gateway, and a data center cannot depend on one machine. Losing a gateway or its LAN port should cost under 1 s and no connection.

| Option (by analysis) | Verdict |
|---|---|
| One site, whose key and sessions move between two machines | Needs replicated nonces and flow tables, and two holders of one key after a split |
| Two sites of one service; the router picks a gateway by BGP and BFD | Two elections, BGP for routed hosts and VRRP for those on the LAN, which can disagree |
| **Two sites of one service; BGP names the VRRP address as the next hop** | One election, and no new mechanism in the gateway |

The guide ran as a test before anything was changed for it. Real packets, six gateways in namespaces, on a shared machine. Outages when the master loses power:

| Change, cumulative | From the data center | From a branch, priority 1 | From a branch, priority 4 | Runs |
|---|---|---|---|---|
| None | Never recovered | 1.46 s | 0.85 to 1.46 s | 1 |
| Replies follow the site that sends | 0.32 s | 1.58 s | 0.94 to 1.58 s | 1 |
| The routing core rebuilt around risk groups | 0.36 s | 0.35 s | 1.17 s | 1 |
| Fast probes for a short `failover_delay` | 0.30 to 0.36 s | 0.30 to 0.35 s | 0.99 to 1.29 s | 3 |
| No paced exit for a short `failover_delay` | 0.27 to 0.32 s | 0.27 to 0.32 s | 0.26 to 0.32 s | 4 |

After a failover a branch holds two inbound bindings for one tuple. It chose by sequence number, which means nothing between two sites. The newer binding now wins.
That alone fails when the LAN returns to a gateway whose flow is still open, so the forwarder also reports which site the packets come from.

The fourth row was a wrong guess: I blamed detection, but the time went to the pacing that spreads low priorities over other paths. The fast probes stay because a withdrawal
travels in a probe, and the normal interval would take half of the budget. Their gain alone was not measured. What remains is VRRP's three advertisement intervals.

## Figures of release 0.2

| Lost | Flows from a branch | Flows from the data center |
|---|---|---|
| The master's power | 260 to 320 ms | 270 to 320 ms |
| The master's LAN port | 280 to 320 ms | 280 to 330 ms |
| The master's process | 270 to 300 ms | 70 ms |
| The backup's power | No packet | No packet |

No TCP connection was lost, though its retransmission timer can pause one for about twice as long. Real packets between six gateways in network namespaces,
with no added delay, on 32 virtual AMD EPYC cores: the lost datagrams of streams of 100 a second, at priorities 1 and 4, in four runs of
`go test ./internal/dataplane/forwarder/e2e -run DataCenter -v` as root. A real network adds a few round trips.
