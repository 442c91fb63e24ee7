# Bug 341: a denied UDP flow to a pair resumed after a switchover

**Found by** a tester of the forwarder (a model).

**How it showed.** If the denial reached the master 30 ms before the branch, 8 of 8 flows passed again after the master was killed.

**Cause.** The master's refusal closed the branch's flow, and the branch forgot that it had opened it. Only the master kept the flow as cut off.

**Fix.** An owner keeps the initiator of a flow that its peer has denied, as the other end does since [bug 272](bug-272-denied-udp-after-switchover.md). The notices of [bug 343](bug-343-denial-during-a-restart.md) cover it too.

**Test.** `TestOwnerCutsOffAFlowThatItsPeerDeniedFirst` failed without the fix. The script passes.
