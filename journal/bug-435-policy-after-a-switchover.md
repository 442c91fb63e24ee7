# Bug 435: after a switchover, UDP flows that the data center had opened got the default policy

**Found by** a tester of the forwarder (a model).

**How it showed.** 12 s after the master's crash, the backup owned 8 of 8 calls under `default`.

**Cause.** The branch's redirected replies reached the backup first, so it took the branch for the initiator, and classified the reversed tuple. [Bug 20](bug-20-replies-after-switchover.md) had covered only flows that the branch opened.

**Fix.** Before it takes over a flow without a binding, the backup asks the remote gateway for its initiator and policy.

**Test.** `TestGatewayThatTakesOverAFlowKeepsItsPolicyAndInitiator` failed without the fix. The script passes.
