# Bug 3: a gateway with a lost disk enforced version 1

**Found by** an auditor of the promises and a tester of routing (models).

**Symptom.** While it caught up, it delivered about 470 of 480 denied packets, and ended permitted flows under a denial that had been deleted.

**Cause.** Only steering waited for the catch-up. The forwarder and the flow table judged by the genesis file.

**Fix.** 5ccd30b closed the LAN during the catch-up. Flows still ended, 5 of 5 at either end, so the table now judges no denial meanwhile, and checks all flows
afterwards.

**Tests.** `TestDeletedDenialEndsNoFlowDuringCatchUp` failed without the fix, and the tester's script now loses 0 of 5. `TestGatewayThatCatchesUpOnlyRelays` and
`TestLostDiskDeliversNothingThatTheGatewayHadForbidden` cover the LAN; I did not run them without 5ccd30b.
The auditor's script, with `--allow removed-prefixes` added to its revocation, counts no forbidden packet.
