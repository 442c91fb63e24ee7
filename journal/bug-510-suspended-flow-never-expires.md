# Bug 510: a restored flow of the Flow API never expired while it was suspended

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** A suspended flow was restored on a gateway without a forwarder, and no client claimed it. It was still there after 104 s.

**Cause.** The fix of bug 492 took every unclaimed flow for a forwarder's.

**Fix.** Only a gateway with a forwarder keeps such a flow. There, the packets that would claim it are those that its site drops, so it stays until it resumes.

**Test.** `TestUnclaimedSuspendedFlowExpiresWithoutAForwarder` fails without the fix.
