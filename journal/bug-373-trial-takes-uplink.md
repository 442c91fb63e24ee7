# Bug 373: the uplink trial takes a healthy branch's only uplink

**Found by** a tester of the recent fixes (a model).

**Symptom.** Below feature level 4, with the hubs dead for 10 minutes, 3 of 36 flows between idle branches were `unreachable`, and 12 more waited up to 3.7 s.

**Cause.** An idle branch probes only its hubs, so it had no peer, and the trial of bug 38 borrowed its working uplink's index.

**Fix.** Only a gateway with lost data borrows an index. It carries no flow. That reopens a narrow case of bug 38.

**Test.** `TestTrialTakesNoBoundUplinkOfGatewayThatRoutes`.
The tester's script passes its three checks on real processes with the final fix: after 630 s without replicas, all 36 flows opened within 0.1 s.
