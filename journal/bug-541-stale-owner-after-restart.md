# Bug 541: a branch's restart sent a flow back to the service's site that it had left

**Found by** a tester of flows (a model), on real processes.

**How it showed.** A UDP flow that one site of a service had opened continued at another. The first site returned, and still owned its idle flow. In 6 of 11 restarts, the branch then sent to the first site again.

**Cause.** Both sites sent their bindings again, and the one that arrived last won. Only the packets had shown which site was current.

**Fix.** The flow's record names the site that its replies last took. Until 5 s after a start, the replies prefer that site's binding and take no other, unless the other site sends. A flow that resumes later prefers it too.
A service with a `failover_delay` below 1 s is exempt: it cannot wait, and is meant for two gateways on one LAN.

**Cost.** If the recorded site has died or lost the flow meanwhile, and the other is silent, the packets wait for up to 5 s after the start.

**Test.** `TestRestartedGatewayPrefersTheBindingOfTheSiteThatLastSent` fails without the fix.
The tester's script kept the site through 18 of 18 restarts.
