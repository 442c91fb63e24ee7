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

The first was only reasoned about. The second lacked its last row: beside four TCP streams on a line with a buffer of 500 ms, a call's median round trip was 402 to 469 ms instead of 21.

## Adding the scheduler

| Option | Verdict |
|---|---|
| An nftables byte limit | Its bucket holds at least a second, so a transfer fills the line's queue before it acts |
| A device, and a second NAT to carry the segment and the priority through it | Two tracked connections for each. The kernel also ends a masqueraded connection whose output interface changes |
| The kernel's own shaper | The mesh's packets would need its classes too, and the test kernel has no fair queue |
| **A netfilter queue (built, `dc9994f4`)** | The kernel keeps the packet with its route and its connection, and the scheduler only gives the verdict. Without the process, packets pass |

The last had been ruled out because the test kernel lacks `CONFIG_NFT_QUEUE`. That was wrong: nftables can call the target of iptables. The kernel also lacks the option that adds a connection's mark to a queued packet,
so the segment comes from the interface, the uplink from the queue's number, and the answer returns in the packet's mark. Package `nfqueue` is written out because verdicts should share a system call; no library was measured against it.

**The same queue decides the first packet.** That deleted the second classifier, which was compiled to rules, and the set that voided the selection of a paused process. The process now knows each decision,
which gave the listing, the history, the dry run and [domains](applications.md). The price is that a paused gateway stalls these connections, and the rate: 31 Gbit/s in the kernel alone fell to 1.1 to 1.4 with single packets.
Lines of 500 Mbit/s and more therefore keep their offloads.

**Uploads** are a path of the uplink's scheduler. Its search for a higher rate takes the answers to the echo requests that are sent anyway: ten a second instead of a hundred, so it is slow.
With a fifth of the true capacity stated, the mean of the first 15 s was half of the line.

**Downloads** have a scheduler of their own, and a rate of their own, because the inventory often lacks it. Starting from the upload's capacity would have capped a 50/2 line for over ten seconds.
So there is no limit until a queue shows, and the packets then arrive at exactly the line's rate. Cutting to the median of three intervals' rates gave 13.9 of 19 Mbit/s, because the first still held the slow start; their maximum gave 16.0.
On a busy machine, whose jitter looks like a queue, repeated cuts still left 11.5 to 12.8. Cutting only when the line has delivered less than the limit, or during a search, gave 17.2 to 17.5.

A slow start queues at the carrier before it queues here. Beside a call, dropping at a queue of 3 ms instead of 15 cut the call's 99th percentile from 103 ms to 68 and 78, for 3% to 4% of the rate (one run, and two).

The first benchmark showed no harm from a download without any scheduler (31 ms). Its sender shared a namespace with the modem's queue, so TCP's small queues paced it.

## Decisions

- **Targets belong to the policy.** No default can be right, because it would send 3,000 sites' probes to a stranger. A policy for one application can name that application's servers.
- **Echo requests**, for which the unit gains `CAP_NET_RAW`. Ten TCP handshakes a second look like an attack to a target.
- **Two verdicts.** Three lost probes move new connections, which is cheap if wrong. A reset needs twelve and an alternative, so dead targets alone end no connection unless a hub can take over.
  At 30% random loss, ten simulated minutes had no reset.
- **P3 and P4 hold after a pause**, because a selection that is older than 50 ms is computed again before it decides. The window of samples is that much shorter than 10 s.
- **P2:** the guard is prepared before a version is on disk, so the controller waits until the core has applied it.
- **The queues have their own table**, which ends with the process. Its chains stay in their hooks, because the kernel drops all queued packets whenever one leaves.
- **A hub is the fallback by doing nothing.** A connection without an uplink follows the ordinary routes, and its tracked entry keeps it there.

## Measurements

New connections succeed 356 ms (292 to 442) after a silent failure, with real packets and 15 failures. In virtual time, with a round trip of 10 ms, it is within 500 ms at each of 40 phases.
The parts are up to 100 ms until the next probe, 200 for two more, a timeout of 50 ms plus 1.5 round trips, and a tick of 25. So beyond a round trip of about 50 ms, the worst case exceeds half a second.

## Not built

A client that only receives gets its reset late. An SLA breach on every uplink does not move new connections to a hub, and a drain does not apply. A process that is paused in the microseconds between a decision and its verdict places that one connection late.
The history gives no diagnosis for these paths.
