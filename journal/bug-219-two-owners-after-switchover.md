# Bug 219: a denial did not end a call that had survived a switchover

**Found by** a tester of the fixes since a5dadaf (a model).

**Symptom.** About 97 packets a second passed each way, 20 s after the edit.

**Cause.** The backup had its own flow for the replies ([bug 20](bug-20-replies-after-switchover.md)). Once the denial had closed the branch's flow, the forwarder took
the initiator from the other one.

**Fix.** That of bug 20. A new version also judges an entry by its present initiator first.

**Tests.** `TestRepliesThroughTheOtherGatewayKeepPolicyAndVerdict` failed without the fix. The tester's script counts 0 packets.
