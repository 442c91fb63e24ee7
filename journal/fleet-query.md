# Asking all sites from one gateway

Figures are simulated (`TestFleetQuery`, 130 sites of `veltora`) unless they say otherwise. Current timings are in `docs/guide/fleet.md`.

## The problem

Nobody could answer "which sites are unhealthy, and is it one carrier?" without logging in to each site. The only fan-out was the
survey of versions, in which each relay lists the peers that it hears. The answer is needed most when things are broken, so it may
depend neither on the replicas nor on a fixed tree.

## Reaching the sites

| Option | Why not, or why |
|---|---|
| Sites send their health in probes | Standing traffic on every hub, for a question that is rarely asked. Not built |
| The asking gateway polls everyone | 3,000 handshakes and all reports on one branch's uplink. Not built |
| Each relay polls the sites whose home it is | In `veltora` the five replicas are also half of the relays, and about a third of the sites have both homes among them. Not built |
| Survey, then assign each site to one hub that answered | Chosen. It costs one round trip, or 500 ms if a hub is dead. Each site has exactly one collector, so counts add up without deduplication |

A hub hears a site if any authenticated packet arrived recently, not only a probe. That includes the sites behind NAT that use it as a backup relay.
Hubs return sums and bitmaps, and details only for unhealthy sites.

The survey, the poll and remote calls are the same fan-out with different payloads. It has its own random source, so a query does not change routing's choices.

## Naming the fault

Each site reports one observation for each of its uplinks and each remote region and carrier. The asking gateway runs a greedy set cover over their sums.
Judging each uplink alone is not enough: a site whose only remote hub is in the bad region looks bad itself.

What was wrong in the first version, in the order found:

| Case | Result | Cause and change |
|---|---|---|
| Replicas dead | "lte in south: down on 3 of 13" | Idle cellular uplinks probe only their home relays. Such an uplink is now `unknown` |
| Replicas dead, one trunk at 10% loss | Up to 5 healthy carriers were suspects at 2 to 6%, and the real one read 16 to 23% | Path estimates inherit from risk groups, so they are not independent evidence. With each tunnel's own packets: one suspect, at 9 to 10%. A trunk at 2% read 4 to 6% before, and 2% after |
| 18 real processes, a carrier with 10 ms access lines | "42 ms more delay" on a healthy network | There is no baseline. Delay now counts only above the strictest latency limit of the policies |
| 310 real processes, 3 s after the replicas died | "isp-b in europe: down on 3 of 4" | A dead hub's busy tunnels were down while its idle ones still looked alive. A tunnel now counts as down only if its peer answered a second later |

One suspect that looked false was real: with `dc-midwest` dead or without its `mpls`, the narrow `isp-a` trunk of the midwest was overloaded in the link model too.
The test widens that trunk, so that each case has one known answer.

## Remote calls

A proxy method for each API method would have to grow with the API. Instead the client's HTTP transport signs the procedure and the request bytes, and the target
passes them to the handler of its own socket. `pathmesh history` was written at the same time, and worked remotely without a line for that.

Reads sign a challenge too. That costs a round trip, but otherwise a gateway that once carried a signed read could repeat it for ever, and a timestamp would need synchronized clocks.
A challenge is a MAC, so issuing one stores nothing; only those in accepted calls are remembered, for 10 s.

The fleet query is not signed. The page has no key, and a site could already learn most of it by probing.

## One verdict on a site

The live page judged health in JavaScript, from the median loss of an uplink's live paths. After a trunk failure those were the paths within the region, so it
showed "Ready, 0.00% loss" while the fleet query said degraded. Copying the fleet's rules to the page would have left two judges. `status` now builds the report that the site
would send to a fleet query, and one function judges both. The page's two extra rules, unreachable peers and withdrawn services, moved into it.

The fleet page used to ask only on a click, because a query reaches every site. It stayed green through faults, so it now asks every 10 s, and not at all while its tab is hidden.

## Query times in release 0.2

The scenario `veltora` with its traffic, on 32 virtual AMD EPYC cores. Each range covers two asking branches and two seeds, or three runs of real processes.

| Gateways | State | Answered | Query time | Suspected |
|---|---|---|---|---|
| 3,000, simulated | Healthy | 3,000 | 0.45 to 0.51 s | Nothing |
| 3,000, simulated | Replicas dead, one trunk at 10% loss | 2,995 | 1.57 to 1.88 s | That trunk, at 9% |
| 3,000, simulated | Split in halves, asked on each side | 1,500 | 1.54 to 1.60 s | The five regions beyond it |
| 310 real processes | Healthy | 310 | 0.2 s | Nothing |
| 310 real processes | Replicas dead, one trunk at 10% loss | 305 | 1.6 s | That trunk |

A dead hub adds half a second, and a dead site a second. In the simulator no gateway stalled during a query. No path went down, except in the split:
123 did, against 137 in the same 2 s without a query. On a relay that hears 3,000 sites and polls half of them, the longest wake-up
grows from 2.4–2.6 ms to 2.8–3.6 ms, without system calls.

```sh
go test ./internal/lab/simulator -run FleetQuery/split -v -fleet-scale 1 -fleet-peers 40 -fleet-workers 6 -fleet-seed 3
go test ./cmd/pathmesh-lab -run TestFleet -v -full-fleet
go test ./internal/gateway -run '^$' -bench FleetQueryAtHub -benchtime 1x
```

## Thousands of absent sites

Machines that have enrolled at a warehouse and are then shipped have keys, but no gateway. Each hub tried up to 512 sites that nobody heard, and the transport repeats
a handshake on every tunnel and through the relays for seconds. `TestFleetQueryIsCheapWithThousandsOfAbsentSites` counts what 8 gateways send for one query among 3,000 sites, retransmissions included (virtual time):

| Unheard sites with a home relay that answered | Bytes |
|---|--:|
| Up to 512 for each hub, as before | 93 MB |
| 32 in the query | 1.5 MB |
| **Kept:** 8 | 0.33 MB |

A running site probes its home relays, so one of them that answers the survey already knows that the site is absent. The large quota remains for sites whose homes both failed to answer.
Not built: cancelling a request when its query ends, which would also make those cheaper.

## Metrics and ping

`/metrics/fleet` makes one query for each scrape instead of polling on a timer, so an unscraped mesh still sends nothing.

`ping` reuses the probes instead of an echo message of its own. So it opens NAT tunnels, works towards release 0.3, and shows the figures that routing sees.
The price is that loss and jitter are the estimator's, over 10 s, and no count of requests and replies.
