# Bug 344: a gateway stayed ready while a firewall dropped every packet of the mesh

**Found by** a tester of the forwarder (a model).

**How it showed.** After `iptables-legacy -P FORWARD DROP` under traffic, or with a rule in prerouting or postrouting, loss was 100% and the gateway was ready 40 s later.

**Cause.** A firewall that had passed a packet counted as selective until nftables changed, which iptables-legacy does not do. No counters spanned the other two hooks.

**Fix.** Both hooks have counters. A firewall is also reported once it has dropped packets for 30 s and its hook has passed none of the mesh in either direction or IP version,
if that hook has no other nftables chain ([bug 392](bug-392-selective-firewall.md)).

**Cost.** Three more base chains on the packet path.

**Test.** `TestOnlyAFirewallThatDropsEverythingIsReported` failed without the fix, and `TestLegacyFirewallThatStartsToDropEverythingIsReported` covers the 30 s. The script passes.
