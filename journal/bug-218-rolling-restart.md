# Bug 218: a rolling restart blocked an idle connection from a low port

**Found by** a tester of the fixes since a5dadaf (a model).

**Symptom.** Under a one-way denial, no byte passed after both gateways had restarted, 8 s apart.

**Cause.** Only the forwarders' caches knew the initiator, and only a packet made a gateway ask for it.

**Fix.** Initiators are saved ([bug 6](bug-6-denied-traffic-resumes.md)). A crash can precede the write, so a restarted gateway also asks once for each returning TCP flow
that its file lacks.

**Tests.** `TestIdleConnectionSurvivesTheRestartOfBothGateways` (real IPv4 and IPv6 packets) and `TestRestartedGatewayRecoversTheInitiatorOfAnIdleConnection` failed
without the fix. The tester's script passes.
