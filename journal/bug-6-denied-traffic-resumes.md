# Bug 6: denied traffic resumed

**Found by** an auditor of the promises and two testers (models).

**Symptom.** 10 of 10 denied messages arrived on a TCP connection after 70 s of silence, or from a service's address under a scoped denial, and pings passed with a reused
identifier. A UDP stream resumed after a restart, and a first fragment without ports passed; 5ccd30b fixed those two.

**Cause.** The forwarder forgot a connection after 60 s and then guessed its initiator from the ports. The reverse check used site 0 for a service. Any packet with a
known tuple shared that flow's verdict.

**Fix.** A TCP connection of unknown origin needs both directions allowed, at every site of a service. That alone would cut allowed connections that were ever idle, so
gateways keep the initiators apart from the flows, and in `connections.bin`. Keeping only cut-off entries for longer, as suggested, misses a connection that is idle at
the edit. A SYN or echo request is judged in its own direction, which also stops a denied host from connecting on the tuple of an allowed connection.

**Cost.** A file of 41 bytes for each connection. Under a one-way denial, an allowed connection is cut if both gateways have lost its record: after 24 hours without a
packet, beyond 262,144 connections, or if both crash together before saving it. For flows with a gateway of wire version 2 the port rule remains, or an upgrade would cut
every such connection.

**Tests.** `TestDeniedConnectionStaysDeniedAfterSilence`, `TestOpeningPacketNeverPassesAsAReply` and, with real IPv4 and IPv6 packets,
`TestNoGatewayResumesADeniedConnectionThatItHasForgotten` and `TestDeniedHostCannotReuseTheIdentifierOfAPing` failed without the fix. The testers' scripts pass.
`TestRestartResumesNoDeniedStream` and `TestFirstFragmentOfDeniedPacketIsNeverDelivered` cover the earlier fixes, for IPv4; I did not run them without those.

**Open.** The fix of [bug 270](bug-270-joint-restart.md) lets a server on a port of 32768 or more resume a denied connection from a port below 32768, if a crash or
an upgrade has left both gateways without its record. `TestServerWithAnEphemeralPortResumesNothingAfterAJointCrash` is the expected failure.
