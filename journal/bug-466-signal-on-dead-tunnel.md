# Bug 466: a relay forwarded signals only on a tunnel that was dead outbound

**Found by** the lab's checker, in `random` seed 710071.

**How it showed.** Both relays could receive but not send on the internet. A flow stayed on a dead path for 6.6 s, because no tunnel into its destination's NAT opened.

**Cause.** A relay chose the tunnel for a signal by the packets that had arrived on it, so it never used its working private line.

**Fix.** If its probes show that tunnel down, it also sends the signal on its best live one.

**Test.** `TestSignalAvoidsTheTunnelOnWhichItsRelayCannotSend` failed without the fix.
