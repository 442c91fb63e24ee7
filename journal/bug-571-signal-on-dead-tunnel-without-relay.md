# Bug 571: without a relay, signals took a tunnel that was dead outbound

**Found by** the lab's checker, in `random` seed 720277 at 268be96.

**How it showed.** A flow's only alternative led into a NAT, and no relay was reachable. That tunnel stayed closed for 2 s, although a private line to the site worked.

**Cause.** A gateway sends its own copy of a signal on the tunnel on which it last heard the peer. That was the failed one, which still delivered inbound. [Bug 466](bug-466-signal-on-dead-tunnel.md) was the same mistake in a relay.

**Fix.** If that tunnel is down, the signal also takes the best live one. **Cost:** one more packet for each such signal.

**Test.** `TestSignalWithoutRelaysAvoidsATunnelThatIsDeadOutbound` failed without the fix. The seed passes, with other timing.
