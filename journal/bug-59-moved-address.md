# Bug 59: an active flow kept its site after its address moved

**Found by** testers of the forwarder and of routing (models).

**Symptom.** 0 of 400 datagrams reached the new site of a prefix or service.

**Cause.** The destination was looked up once, and the dropped packets renewed the flow.

**Fix.** The forwarder's sweep closes an owned flow whose site has lost the address, and gives the replies of such a binding a flow of their own. Steering treats a site
outside the service as withdrawn. A flow to a site whose packets another data plane carries stays its client's to close.

**Tests.** `TestPacketsFollowAnAddressThatAnEditMoves` and `TestFlowLeavesASiteThatNoLongerServes` failed without the fix. Both scripts pass, in copies with the `--allow
removed-prefixes` that their edits now need.
