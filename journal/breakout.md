# Internet breakout

## Problem

In a model-made trial of release 0.3, an operator's own NAT had no failover: 55 of 100 connections failed around a 15 s outage, although the gateway knew that the line was down.

## Options

| | Through the forwarder | **In the kernel (built, `a50d2a20`)** |
|---|---|---|
| Segments with one address | A NAT in user space, or a second pass that has lost the segment | A conntrack zone |
| A connection's uplink after a restart | Needs a mapped table of its own | The conntrack mark |
| The default segment's other Internet traffic | Must enter the device too, and has no way back to the host's routes | Untouched |
| Policies | The classifier | Compiled to rules, as for [shared services](segments.md) |
| The uplink's scheduler | Yes | **No** |

The first was only reasoned about. The second is complete except for its last row, which the goal includes: a guest's download can still delay a call.

**Ways to add the scheduler.** `queue` would hold a packet in the kernel until the scheduler's verdict, but the test kernel lacks `CONFIG_NFT_QUEUE`. An nftables byte limit has a bucket of at least a second,
so a transfer fills the line's queue for seconds before it acts. What remains is a second NAT: route each uplink's connections to a device, with a source address that encodes the priority and a hash of the host;
let the forwarder schedule each packet and write it back, in both directions; and masquerade on that second pass. The forwarder then needs no state. Downloads also need a shaper that subtracts the mesh's own rate.

## Decisions

- **Targets belong to the policy.** No default can be right, because it would send 3,000 sites' probes to a stranger. A policy for one application can name that application's servers.
- **Echo requests**, for which the unit gains `CAP_NET_RAW`. Ten TCP handshakes a second look like an attack to a target.
- **Two verdicts.** Three lost probes move new connections, which is cheap if wrong. A reset needs twelve and an alternative, so dead targets alone end no connection unless a hub can take over.
  At 30% random loss, ten simulated minutes had no reset.
- **P3 holds while the process is paused.** The selection is valid only while the kernel sees the process's probes leave, in a set with a timeout. Renewing it by netlink would wake the guard's comparison of its table each second.
- **The selection has its own table**, which ends with the process. Replacing the guard's table takes up to 410 ms, and waits for its pass.
- **A hub is the fallback by doing nothing.** A connection without an uplink follows the ordinary routes, and its tracked entry keeps it there.

## Measurements

New connections succeed 356 ms (292 to 442) after a silent failure, with real packets and 15 failures. In virtual time, with a round trip of 10 ms, it is within 500 ms at each of 40 phases.
The parts are up to 100 ms until the next probe, 200 for two more, a timeout of 50 ms plus 1.5 round trips, and a tick of 25. So beyond a round trip of about 50 ms, the worst case exceeds half a second.

## Not built

The connections are in no listing, explanation, history or dry run. A client that only receives gets its reset late. An SLA breach on every uplink does not move new connections to a hub. Policies by application are not started.
