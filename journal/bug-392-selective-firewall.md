# Bug 392: a selective firewall made a quiet gateway not ready

**Found by** a tester of the fix of [bug 344](bug-344-unreported-firewall.md) (a model), which caused it.

**How it showed.** An nftables rule dropped one port. After 30 s in which only that port got packets, readiness blamed the firewall. Drops by the table of Pathmesh were blamed on iptables-legacy too.

**Cause.** The rule of 30 s was meant for iptables-legacy, but applied to every firewall. The counter for packets from the mesh preceded the table's own drops.

**Fix.** The counter follows those drops, and the rule of 30 s is gone. A firewall that blocks one port, and one that was just changed to block everything, give the same counts
while only that port gets packets, and iptables-legacy announces no change. So when packets are dropped at a hook without rules of nftables, the gateway reads the legacy table
through its socket option, which needs only `CAP_NET_ADMIN`. It reports the firewall if no rule can accept a packet of the device, now within seconds.

The same false report came with either firewall if nothing had passed since the gateway's start. One that accepts by default and blocks only ports is now never reported.
One that drops by default and has dropped every packet since then still is: that is the usual mistake, and the report ends with the first packet that passes.

**Cost.** A host that uses iptables-legacy can gain an empty `filter`, `raw` or `mangle` table. CI needs the package iptables.

**Tests.** The cases "one port" and "legacy" of `TestOnlyAFirewallThatDropsEverythingIsReported` failed without the fix. `TestLegacyRulesAreClassified` uses the real programs, for IPv4 and IPv6.
The scripts of this bug and of bug 344 pass.

## Given up: iptables-legacy drops everything beside rules of nftables at the same hook

The gateway stays ready if those rules block only ports, or have passed a packet.

**Proof.** One host has only a selective chain of nftables, and gets only packets for the blocked port. Another has that chain and a legacy rule that drops everything. Their counters and their nftables are the same,
and only the second may be reported. The list of legacy tables in `/proc` is readable only by root, and the list of hooks needs `CONFIG_NETFILTER_NETLINK_HOOK`, which the supported kernels need not have.
That leaves the socket option, which creates the table on the first host for good, so that `guard remove` no longer leaves the kernel as it was.

**Failed attempt** ("Read iptables-legacy beside rules of nftables too", and its revert). It reported the second host. But the first, which never used iptables-legacy, was left with the tables `raw` and `mangle`,
after which iptables-nft warns "iptables-legacy tables present" at every listing. The kept fix adds such tables only where iptables-legacy is already dropping packets, so that warning is there anyway.

`TestLegacyFirewallBesideASelectiveChainIsReported` is the expected failure.
