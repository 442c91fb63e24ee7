# Bug 514: each refused open with a lease leaked memory

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** A stream's 4,000,000 denied opens with `lease_seconds` took 268 MB until it ended.

**Cause.** The fix of bug 511 recorded the lease of a flow that did not exist, so no event deleted it.

**Fix.** Only a flow in the table gets one. A waiting open's lease also passes to the flow that is restored for it.

**Test.** `TestStreamKeepsNoLeaseOfARefusedFlow` fails without the fix.
