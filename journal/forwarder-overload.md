# The forwarder under overload

Real packets between a branch and a hub in network namespaces, on virtual AMD EPYC cores of an idle machine unless a figure says Xeon.
`BenchmarkCompareNewFlows` and `BenchmarkCompareStream` in `internal/dataplane/forwarder/e2e` measure them.

## Problem

The target is 65,000 new flows a second on two cores, and no fewer when more are offered. At `501e598a` all 65,000 were answered, but only 23,000 to 57,000 of 130,000, and 31,000 to 41,000 of 300,000.
Few packets were dropped. The replies came after their timeout of 1 s, because a socket's buffer counts memory: it holds over 100,000 small packets that the sender has coalesced.
Rate control does not see that queue, because it takes the kernel's arrival time.

An earlier series had shown 123,000 of 130,000, on Xeon cores that were just fast enough for that rate.

## Options

| Option | |
|---|---|
| A smaller buffer | Not built. The buffer also holds a transfer's packets during a restart in place |
| CoDel's drop schedule | Not built. It assumes that senders slow down, and needs many seconds to match a flood |
| **Discard what has waited for 30 ms, once 200 ms of work have not emptied the socket** | Built (`aee1b684`). A discarded message costs no decryption. A pause counts as 10 ms of work at most, so its backlog is delivered unless that takes another 200 ms |

Critical packets have sockets of their own, so a flood of others discards none of them. The sender sees the discards as loss of the path, as it did an overflow of the buffer.
A hub that is nearly saturated needs that long after a restart in place, and then discards the rest of its backlog, which is by then over 200 ms late.

With the discards, one run had 53,000 answers of 130,000 and 56,000 of 300,000, with medians of 169 and 301 ms, against 430 to 700 ms before. It also had only 61,000 of 65,000:
that rate is just above what these two cores sustain, and the buffer had absorbed the excess of a run of 3 s.

The discards can empty the socket, which ended the overload and let the queue grow again. Remembering it for a second lowered the 99th percentile from 301 and 381 ms to 239 and 263 (one Xeon core).
The rate varied too much to tell: 44,000 and 57,000 against 46,000 and 36,000. By its size, the flooding host's own backlog in the sending forwarder explains about 100 ms of the rest.
[Performance](../docs/performance.md#many-flows) has the current figures. **They miss the target:** 47,000 of 65,000, and 40,000 of 130,000 and of 300,000, on a host that was busier.
wireguard-go, which tracks nothing, answers about as many there, so the device and the kernel are the bound. The two series did not alternate with each other, so they do not show how much of the fall
at 65,000 is due to the discards. A discarded reply does waste the work that its request has cost.

## What stands in the way

**Small packets.** In a profile of both gateways at 130,000 offered flows (Xeon), the writes to the TUN device take 36% of the forwarding goroutines' time, its reads 17%, tracking new connections 19%, and sending 10%.
A TUN device takes one packet of a flow in each call, and the kernel forwards it to the host within that call. Under a flood, the forwarder also reads four packets for each that it forwards,
so that a call or another host does not wait behind the flood in the device's queue. That lowers the flood's own rate as it grows.

**One TCP stream** has one goroutine at each gateway, so a second core adds nothing. It even costs a tenth: 2.5 to 2.9 Gbit/s against 3.0 to 3.3, and the profile shows the kernel's copy to the forwarder growing sixfold,
presumably because the packets then come from another core's cache. wireguard-go encrypts one stream on all cores, and reaches 3.6 to 4.0 on two.
On one Xeon core the cipher takes 41% of the sender's time and 38% of the receiver's. It hashes each packet twice, because Go's library has no AES-CTR that does not allocate, and uses no VAES instructions.
A pipeline for one stream was not built: it would add a handover to every packet, and an access line is slower than one core.

The target of 4.5 Gbit/s on one core depends on the machine and the underlay. With an underlay that passes coalesced packets whole, one run had 5.1 on Xeon against 4.5 for release 0.3, and three had 2.8 to 3.1 on EPYC beside other load.
The benchmark's underlay splits and merges them as a NIC's driver would, on the sender's core.
