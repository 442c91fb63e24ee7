# Bug 216: a rule sent the gateway's own packets for a hub's summary to an uplink

**Found by** a tester of host routing (a model).

**How it showed.** A hub's 10.0.0.0/8 covered a carrier's address. After `ip rule add table 100`, 20 of 20 syslog packets to the hub's LAN left unencrypted.

**Cause.** The rule also selects the uplink's address as the source, which exempted the packets.

**Fix.** Within such a prefix the filter passes only tunnels, the uplinks' subnets, endpoints, DHCP, answers to TCP, SNMP and ICMP, and DNS queries to a carrier's resolver.
nftables cannot repeat a route lookup at that hook, and connection tracking would apply to all forwarded traffic.

The first fix passed every DNS query, so those to the hub's LAN still leaked. A query from a socket that is bound to the uplink and one that a rule diverted are the same packet,
so only the destination can decide. An address now counts as a carrier's resolver if the main table has a host route to it through an uplink. A shorter route does not count,
because a private line's routes lead to the other sites' LANs. `/etc/resolv.conf` does not either: the hub's resolver is its likeliest entry.

**Cost.** Other traffic of the host from an uplink's address into that prefix, such as a VPN, is dropped. So are queries to a carrier's resolver that is within that prefix,
outside the uplink's subnet and without a host route, until an operator adds that route.

**Test.** `TestForeignRuleLeaksNoHostPacketToASharedPrefix` (IPv4 and IPv6) failed without each fix. The script passes.
