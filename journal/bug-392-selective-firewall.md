# Bug 392: a selective firewall made a quiet gateway not ready

**Found by** a tester of the fix of [bug 344](bug-344-unreported-firewall.md) (a model), which caused it.

**How it showed.** An nftables rule dropped one port. After 30 s in which only that port got packets, readiness blamed the firewall. Drops by the table of Pathmesh were blamed on iptables-legacy too.

**Cause.** The rule of 30 s was meant for iptables-legacy, but applied to every firewall. The counter for packets from the mesh preceded the table's own drops.

**Fix.** That rule applies only to a hook without another program's nftables chain, and the counter follows those drops.
`TestOnlyAFirewallThatDropsEverythingIsReported` asserts that a chain which has passed a packet is not reported. The script passes.

## Open: a selective firewall in iptables-legacy

It is still reported if it drops packets for 30 s and nothing else crosses. And one that starts to drop everything is missed beside an nftables chain at the same hook.

**Why the counters cannot tell.** A firewall that blocks one port, and one that was just changed to block everything, give the same counts while only that port gets packets. iptables-legacy announces no change.
One must be reported and the other not. Reading its rules would tell them apart, so this is no proof for every design: but its list in `/proc` is readable only by root, and its socket option loads
the table into a kernel that had none. `TestSelectiveLegacyFirewallAtAQuietSiteIsNotReported` is the expected failure,
and `TestOnlyAFirewallThatDropsEverythingIsReported` has that of the missed firewall.
