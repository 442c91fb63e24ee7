# Bug 345: a UDP flow stayed blocked in one direction after its denial was deleted

**Found by** a tester of the forwarder (a model).

**How it showed.** If the responder's gateway had restarted or switched over during the denial, the initiator's gateway dropped every packet of 100 of 100 flows as `unreachable`.

**Cause.** The responder's gateway had bound the tuple meanwhile. The new version cleared the verdict, but no event followed, so the entry kept its empty path.

**Fix.** The sweep copies the flow's decision when it clears a verdict.

**Test.** `TestFlowResumesInBothDirectionsAfterItsDenialIsDeleted` failed without the fix.
