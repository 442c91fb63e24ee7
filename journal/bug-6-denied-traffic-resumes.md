# Bug 6: denied traffic resumed

**Found by** an auditor of the promises and two testers (models).

**Symptom.** 10 of 10 denied messages arrived on a TCP connection after 70 s of silence, or from a service's address under a scoped denial, and pings passed with a reused
identifier. A UDP stream resumed after a restart, and a first fragment without ports passed; 5ccd30b fixed those two.

**Cause.** The forwarder forgot a connection after 60 s and then guessed its initiator from the ports. The reverse check used site 0 for a service. Any packet with a
known tuple shared that flow's verdict.

**Fix.** A TCP connection of unknown origin needs both directions allowed, at every site of a service. That alone would cut allowed connections that were ever idle, so
gateways keep the initiators apart from the flows, and in `connections.bin`. Keeping only cut-off entries for longer, as suggested, misses a connection that is idle at
the edit. A SYN or echo request is judged in its own direction, which also stops a denied host from connecting on the tuple of an allowed connection.

For a while, the fix of [bug 270](bug-270-joint-restart.md) brought a guess from ports back after every crash, and any higher port counted beside a5dadaf.
Now each handshake is written at once, and the guess is gone except for the case below.

**Cost.** A file of 41 bytes for each connection, and an allowed connection is cut if both gateways lack its record ([bug 58](bug-58-low-client-port.md)).

**Tests.** `TestDeniedConnectionStaysDeniedAfterSilence`, `TestOpeningPacketNeverPassesAsAReply`, `TestBindingOfTheSecondReleaseResumesNoDeniedConnection` and, with real IPv4 and IPv6 packets,
`TestNoGatewayResumesADeniedConnectionThatItHasForgotten` and `TestDeniedHostCannotReuseTheIdentifierOfAPing` failed without the fix.
`TestServerWithAnEphemeralPortResumesNothingAfterAJointCrash` was an expected failure, and passes. The testers' scripts pass.
`TestRestartResumesNoDeniedStream` and `TestFirstFragmentOfDeniedPacketIsNeverDelivered` cover the earlier fixes, for IPv4; I did not run them without those.

## Given up: the upgrade from a5dadaf

A denied connection from a port below 32768 to one of 32768 or more can be resumed by its server, if no upgraded gateway has its record, and either the other
gateway runs a5dadaf or the upgrade is under 130 minutes old. a5dadaf resumes the same connection.

**Proof.** Host A may connect to host B, and B may not connect to A. Both gateways run a5dadaf, which stores no initiator and forgets it with the flow.

1. A connects from port 40000 to B's port 700. Later the denial commits.
2. B connects from port 700 to A's port 40000. Later the denial commits.

In both, the connection is silent from before the denial until its flow has expired. Then the gateways are upgraded, and A sends a segment. The files, the peers' state and
the segment are the same, because only a SYN shows who connected. The promises demand delivery in 1 (upgrades under traffic) and a drop in 2.

So one of the two must fail. Dropping was built first, and it cut every open connection under a one-way denial at each upgrade (bug 270). Delivery is therefore kept for exactly the ports
that clients use by default, and every other pair of ports is dropped. Probing the hosts would not tell either: TCP keeps no trace of who connected, and both ports may listen, or neither, once the server has accepted.

`TestServerWithAnEphemeralPortResumesNothingAfterAJointUpgrade` is the expected failure, and `TestClientWithAnEphemeralPortResumesAfterAJointUpgrade` its twin.
`TestServerWithAnEphemeralPortResumesNothingThroughTheSecondRelease` is that beside a5dadaf.

## Closed: a denial fails closed

The guess from the ports went with wire version 2, so execution 1 is now the one that fails. Its hosts get a TCP reset once the other gateway has said that it does not know the connection either,
because Linux treats an ICMP error on an established connection as transient and retransmits for 15 minutes. That also ends the stall of [bug 58](bug-58-low-client-port.md), whose expected failure now asserts the reset.
`TestDeniedConnectionThatBothGatewaysForgotIsReset` checks both hosts with real IPv4 and IPv6 packets, and fails with the previous program.
