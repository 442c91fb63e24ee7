# Bug 58: a restart blocked allowed connections from low ports

**Found by** a tester of the forwarder (a model).

**Symptom.** Under a one-way denial, a connection from port 40000 to 50051 was dead after either gateway restarted.

**Cause.** The guess from ports of [bug 6](bug-6-denied-traffic-resumes.md) took the client for the server.

**Fix.** 5ccd30b asked the other gateway, which covered one restart of a connection whose flow had not expired. Gateways now remember initiators: see bug 6 for the cost,
and bug 218. A connection from a low port that was opened before both gateways were upgraded from a5dadaf is still cut by the first upgrade.

**Tests.** `TestEitherHostResumesAnAllowedConnectionAfterItsFlowExpired` failed without the fix. `TestOneWayDenialLetsConnectionsSurviveRestarts` uses real packets. The
tester's script passes.

**Later.** The record no longer expires after 24 hours (`TestConnectionOutlastsAnySilence` failed without that), a full table evicts the least recently active connection,
and [bug 270](bug-270-joint-restart.md) shortened the time until it is on disk. Dead connections now stay until they are evicted, so the table can reach its full size.

## Given up: a connection that neither gateway has a record of

Under a one-way denial it is denied, and its hosts must connect again. `TestAllowedConnectionThatBothGatewaysForgotContinues` is the expected failure; every case below leaves its state.
`TestUpgradedGatewayRecoversTheInitiatorOfAConnectionFromALowPort` shows the first row in a rolling upgrade.

**Proof.** Take the two executions of [bug 6](bug-6-denied-traffic-resumes.md). Without a record they are the same to both gateways, and one demands a drop. So that drop is chosen.

| Both lack the record because | Why no gateway can have it |
|---|---|
| The connection predates the upgrade, and does not go from a port of 32768 or more to one below | a5dadaf stored none |
| Both machines rebooted, and both data directories are lost, or were full or stalled; or both were deleted after the connection's flow had expired | Nothing else holds it. Refusing new connections without a disk would break the promise that routing needs none |
| Each has 262,144 open connections that were active more recently | Hosts can open more connections than any finite table holds, and a dead one looks like a silent one. Any other number has the same two executions |

## A crash just after the handshake

Both processes could die before the append. The SYN now waits until its record in `initiators.bin` is synced ([bug 395](bug-395-udp-after-a-joint-restart.md)), which covers a power loss too.
That file is apart from the table of connections, so that unanswered SYNs evict nothing. A restart copies its records into the free room of that table.
While `connections.bin` cannot be written, an open connection keeps its record, which the copy in the runtime directory holds too.

`TestAllowedConnectionSurvivesACrashOfBothGatewaysAfterItsSYN` covers it, and `TestNewConnectionSurvivesTheCrashOfBothGateways` with real IPv4 and IPv6 packets.
