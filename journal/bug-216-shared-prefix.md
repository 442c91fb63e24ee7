# Bug 216: a rule sent the gateway's own packets for a hub's summary to an uplink

**Found by** a tester of host routing (a model).

**How it showed.** A hub's 10.0.0.0/8 covered a carrier's address. After `ip rule add table 100`, 20 of 20 syslog packets to the hub's LAN left unencrypted.

**Cause.** The rule also selects the uplink's address as the source, which exempted the packets.

**Fix.** Within such a prefix the filter passes only tunnels, the uplinks' subnets, endpoints, DHCP, DNS queries, and answers to TCP, SNMP and ICMP. nftables cannot repeat a route lookup
at that hook, and connection tracking would apply to all forwarded traffic. The cost: other traffic of the host from an uplink's address into that prefix, such as a VPN, is dropped.
DNS must keep working, so such a rule still takes the host's own DNS queries to that prefix out by the uplink.

**Test.** `TestForeignRuleLeaksNoHostPacketToASharedPrefix` failed without the fix, and its last step shows the DNS queries as an expected failure. The script passes.
