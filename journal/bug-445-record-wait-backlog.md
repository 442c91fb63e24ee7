# Bug 445: one host's flood of new flows blocked every other new flow

**Found by** the full CI, in code that had not been released. The fix of [bug 395](bug-395-udp-after-a-joint-restart.md) caused it.

**How it showed.** `TestFloodOfOneHostBlocksNoOtherHost` lost 100 of 100 connections, critical ones too. It is skipped on four cores, where that fix had been tested.

**Cause.** Each step of the core admitted 512 flows, and ended 512 waits. Once every flow waited for both its write and its sync, that released only 256, so the queue grew without end.

**Fix.** A step ends up to 4,096 waits of each kind. That test passes, also with 150 ms added to every sync.

**Test.** `TestFlowsLeaveTheWaitForTheirRecordsFasterThanTheyEnterIt` failed without the fix.
