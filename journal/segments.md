# Segments

## Problem

In a model-made trial of release 0.3, guests reached the local card LAN, a guest port with a card address delivered 5 of 5 packets to the data center, and a subnet could not be used twice.
Denials by prefix cannot fix that: an address does not say which LAN a packet came from. The test kernel has no VRF devices, and a product cannot rely on them.

## Decisions

The alternatives in these tables were compared by reasoning. Only the chosen ones were built (`6118984e`).

**How the forwarder learns a packet's segment.**

| Option | Verdict |
|---|---|
| One device, and the packet mark | A TUN device does not pass the mark, in either direction |
| One device, and a code in a header field or a MAC address | It needs a TAP device, or a field that hosts also use. A missing filter would then join the segments |
| A network namespace for each segment | It moves the operator's interfaces away from their DHCP servers and routing daemons, and needs `CAP_SYS_ADMIN` |
| **A device for each segment** | The kernel's rules can select by interface, which holds without any filter. The forwarder pays one map lookup |

The TUN library allocates 2 MB for each output, which would be 2 GB for 128 devices with 8 each. So an output is opened at its first write. A later change added a second way to write and missed that: a crash that reading found.

**The guard.** [The declared guard](declared-guard.md) sketched four tables and an address space for each segment. One table is enough, because it may take *every* packet of the segment: it has a default route to the device,
a blackhole behind it, and copies of the routes through the segment's LANs. So a segment's prefixes need no address space, no list of removed prefixes and no place in the guard file, which holds only each LAN's segment ID.
A name keeps its ID, so an old file or version is right about it, except after a restore from a backup.

The default segment keeps its guard, and sees the host without the other segments' interfaces. But the main table still has their routes, and prefers whichever came first. Two masking tables give it the route that it would have without them.

**Marks serve only the way back.** The filter judges by interface, because other programs overwrite marks. An ICMP error quotes a packet, and has no input interface, so it needs `fwmark_reflect`.
Clearing the mark at the output would have helped VXLAN LANs, but "host unreachable" arises later and would then have gone to the default segment. So only ICMP follows a mark from the host.

**No conntrack zones in general.** Setting a zone turns tracking on for the whole host, and a hub with 2 million flows would overflow the default table. `notrack` also keeps the segments out of each other's connections and reassembly queues, and turns nothing on.

**Shared services.**

| Option | Verdict |
|---|---|
| Leak routes both ways, as VRFs usually do | The clients' addresses must then be unique over all segments, and the service's segment must guard them |
| The forwarder remembers each connection's segment | Clients at the service's own site would need a detour through it, and two clients with one tuple a NAT of its own |
| **The flow stays in the client's segment, and the service's kernel masquerades it** | No change to the forwarder, groups or the wire. It survives a restart. The server does not see the client's address |

The zone must apply to the original direction alone. The nftables library cannot encode that, so those rules follow the table in a second transaction. Without zones, two clients with one tuple share an entry, and a guest could block another segment's flow.

The permission is an explicit field of the first matching policy. Otherwise any policy that sets the guests' priority would open every shared service to them. For local clients the same policies are compiled into the filter.

## What the tests found

| Fault | Fix |
|---|---|
| A restarting gateway, while it caught up, removed its rules for tracked connections. A server's reply then reached the host, which reset the connection. The first test passed because its transfer began after the restart | The guard file lists what is tracked, and those packets are dropped meanwhile. The test keeps data in flight |
| `nft` could not load the table that it had printed, because a connection's port has no type without `meta l4proto` | The rules match that, and accept related ICMP errors separately |
| With the rules deleted at a service's site, an ICMP error about a guest's shared connection reached another segment: the filter accepted any such error. Seed 1 missed it, and seed 2 found it in one run of two | Those errors are checked by interface too. The test always has that fault, without the ICMP rate limit, which hid it: the old code then failed with both seeds |
| By reading: the adapter for release 0.3 would have stripped the segment from a packet to such a site | It handles only the default segment |

An independent, model-made review found that a stored segment ID outlasted a restore from a backup that had given it to another name, that ARP answered for other segments' addresses, and that other sites
reached the gateway's DHCP and redirects. Those are fixed. It also noted that a forged reset could change another segment's tracked connection before the filter dropped it.
Such packets are now left untracked: the test counted 6 of 8 as replies before, and none after. A DHCP request that claims to be relayed for another segment remains, as bug 960.
The filter could check the relay's address, but not the options that select a subnet too.

| Mutant | Result |
|---|---|
| No `fwmark_reflect` | The random test sees a guest's packet, quoted in an ICMP error, in the default segment |
| One conntrack zone for all segments | The second client with one tuple cannot connect |
| The sender checks no source address | Passes, because the receiver checks too |

## Measurements

[Performance](../docs/performance.md#segments-and-breakout) has the figures. The target was 5% with 128 segments: a stream meets it, and small packets, at 6% to 12%, do not.
Runs of 2 s were too noisy to tell, and the machine has no cycle counters, so the benchmark now pairs samples of 50 ms. In a profile, netfilter's share of the gateways' time doubled, from 2.3% to 4.5%.

A packet passes five further hooks, four of them because the filter has two copies. Fixed-size maps, and comparing the default segment's interfaces before a lookup, halved what it adds to the sender's call, from about 850 ns to 450.
What remains is the hooks themselves. The locked copy cannot omit them: it exists for the case that the other one is flushed, and isolation then needs its marks and its untracked packets.

`BenchmarkSegmentEdit`, with 128 segments and 3,000 sites, one run: 29 ms for a prefix, 76 ms for a pass that reads the kernel, and 410 ms for an edit that replaces the filter.

## A crash with 128 segments

Recovery took 13 s. A program that only opens and closes 128 TUN devices showed where (seconds, on a busy machine):

| Files of each device | Persistent | Opening | The process's end |
|---|---|--:|--:|
| One queue | No | 0.02 | 4.9 |
| Five queues and five outputs | Yes | 1.1 to 1.2 | 0.9 to 1.9 |
| Five queues | Yes | 0.04 | 0.9 to 1.1 |
| **One queue** | **Yes** | 0.02 to 0.12 | 0.08 |

So the devices persist, and have one queue until they are busy (`f03862c6`): 1.1 s. Creating one cost up to 80 ms more, in which the default queueing discipline allocated rings for all 256 possible queues, 50 MB by their sizes. They now have none.

The profile also showed that the locked copy of the filter had never been installed with that many segments: an option of the socket had turned the library's buffer sizing off. The gateway was not ready, and tried again
every second, which the earlier benchmark measured as noise. The benchmark now waits for readiness.

## What stands in the way

- The kernel's table of local addresses precedes every rule. Moving that rule would let a host use an address that the gateway has in another segment.
- An IPv6 error about a hop-by-hop option arises before any hook can mark the packet, so it follows the default segment. An ingress hook would close that.
- The refusal for a site of release 0.3 is in the plan of an edit, not at the leader, which does not know every site's release. The data plane sends such a site nothing that it would accept.
