# Bug 322: a first flow passed over a tunnel whose signals had backed off

**Found by** the lab's checker, in random seed 85, once [it counted closed NATs](bug-28-checker-exemptions.md). A flow that was requested at the end of a partition took the second entry of its default order.

**Cause.** The signals for the first had backed off to 1.6 s during the partition, which is longer than a flow waits. Only a new handshake ended that backoff.

**Fix.** So does the first packet of a peer whose tunnels were all silent. **Cost:** a few more signals after an outage.

**Test.** `TestClosedTunnelIsSignalledAtOnceWhenItsPeerReturns` failed without the fix.
