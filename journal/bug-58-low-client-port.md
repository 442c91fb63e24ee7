# Bug 58: a restart blocked allowed connections from low ports

**Found by** a tester of the forwarder (a model).

**Symptom.** Under a one-way denial, a connection from port 40000 to 50051 was dead after either gateway restarted.

**Cause.** The guess from ports of [bug 6](bug-6-denied-traffic-resumes.md) took the client for the server.

**Fix.** 5ccd30b asked the other gateway, which covered one restart of a connection whose flow had not expired. Gateways now remember initiators: see bug 6 for the cost,
and bug 218. A connection from a low port that was opened before both gateways were upgraded from a5dadaf is still cut by the first upgrade.

**Tests.** `TestEitherHostResumesAnAllowedConnectionAfterItsFlowExpired` failed without the fix. `TestOneWayDenialLetsConnectionsSurviveRestarts` uses real packets. The
tester's script passes.

**Open.** A connection that neither gateway remembers is denied, unless [bug 270](bug-270-joint-restart.md)'s rule admits it, and its hosts must connect again.
`TestAllowedConnectionThatBothGatewaysForgotContinues` is the expected failure.
