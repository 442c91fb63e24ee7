# Bug 216: a rule sent the gateway's own packets for a hub's summary to an uplink

**Found by** a tester of host routing (a model).

**How it showed.** A hub's 10.0.0.0/8 covered a carrier's address. After `ip rule add table 100`, 20 of 20 syslog packets to the hub's LAN left unencrypted.

**Cause.** The rule also selects the uplink's address as the source, which exempted the packets.

**Fix.** Within such a prefix the filter passes only tunnels, the uplinks' subnets, endpoints, DHCP, answers to TCP, SNMP and ICMP, and DNS queries to a carrier's resolver.
nftables cannot repeat a route lookup at that hook, and connection tracking would apply to all forwarded traffic.

The first fix passed every DNS query, so those to the hub's LAN still leaked. A query from a socket that is bound to the uplink and one that a rule diverted are the same packet,
so only the destination can decide. An address now counts as a carrier's resolver if the main table has a host route to it through an uplink. A shorter route does not count,
because a private line's routes lead to the other sites' LANs. `/etc/resolv.conf` does not either: the hub's resolver is its likeliest entry.

**Cost.** Other traffic of the host from an uplink's address into that prefix, such as a VPN, is dropped.

**Test.** `TestForeignRuleLeaksNoHostPacketToASharedPrefix` (IPv4 and IPv6) failed without each fix. The script passes.

## Given up: a carrier's resolver without a host route

If it is within such a prefix and outside the uplink's subnet, the host's queries to it are now dropped, although the host's DNS should keep working.

**Proof.** In one execution a socket that is bound to the uplink queries the carrier's resolver at 10.223.0.2. In the other, that address is on the hub's LAN, and another program's rule sends
the query of an unbound socket to the uplink, with the uplink's address as its source. The filter sees the same packet on the same interface, and must pass the first and drop the second. The drop is chosen.
Nor does the socket help: one that is bound to the uplink's address equals a connected one whose source the rule selected, and only BPF could read a bound interface, which needs more than `CAP_NET_ADMIN`.
A running gateway could watch the rules instead, but would leak until it has seen a new one, and always while it is stopped.

The same test has the expected failure.
