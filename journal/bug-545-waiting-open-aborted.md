# Bug 545: a waiting open failed with `aborted` instead of a decision

**Found by** a tester of flows (a model), on real processes.

**How it showed.** `OpenFlow` waited for a probe. A denial of its tuple applied meanwhile, or its lease of 1 s ended. The call failed with `aborted`, although a refusal is a successful call.

**Cause.** The scan for denied flows and the sweep for expired ones closed pending flows like placed ones.

**Fix.** The scan refuses a pending flow with the decision `denied`. The sweep leaves it while a client waits for it. Its lease still counts from the open, so it may expire right after its decision.

**Test.** `TestDenialRefusesAPendingFlowByADecision` and `TestPendingFlowExpiresOnlyWithoutAClient` fail without the fix.
