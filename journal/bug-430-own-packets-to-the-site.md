# Bug 430: the gateway's own packets for its site's prefixes reached the carrier

**Found by** a tester of host routing (a model), with a fuzzer.

**How it showed.** 10 of 10 syslog datagrams for a LAN host left unencrypted after a carrier's route or another program's rule diverted them. For IPv6 a LAN that was down sufficed.

**Cause.** The kernel then selects the uplink's address as the source, and the filter took every such packet for underlay traffic. It is the mistake of [bug 216](bug-216-shared-prefix.md), for local prefixes.

**Fix.** On an uplink, the filter passes only tunnels and the uplink's subnets of those prefixes. One that contains an underlay address has the further exemptions of a shared remote prefix.

**Cost.** The host's other traffic by an uplink to its site's prefixes needs `forwarder.cleartext_routes`. That includes a carrier's resolver without a host route, as in bug 216.

**Test.** `TestGatewaysPacketsForItsOwnPrefixLeaveByNoUplink` (IPv4 and IPv6) failed without the fix. The script passes.
