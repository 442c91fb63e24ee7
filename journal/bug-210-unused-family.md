# Bug 210: an IPv6 firewall made IPv4-only gateways not ready

**Found by** a tester of host routing (a model).

**How it showed.** Another site got its first IPv6 prefix. Both gateways of a pair that drop forwarded IPv6 became not ready, and gave up their virtual address.

**Cause.** The firewall was judged for every family in which any site had a prefix.

**Fix.** It is judged only for families in which the host forwards to a prefix of its own site.

**Test.** `TestFirewallOfAnUnusedFamilyKeepsTheSiteReady` failed without the fix. The script passes.
