# Bug 380: a closed flow returned from a site that it had left

**Found by** a tester of the fixes (a model), after bug 302's fix.

**How it showed.** A flow to a service failed over and was closed. Its owner restarted, and the former site returned the flow.

**Cause.** The summary forgot a close once the flow's last site had acknowledged it.

**Fix.** If the journal names a site with stale bindings, it keeps the close of a flow that has changed sites for as long as any site can hold a binding.

**Test.** `TestClosedFlowDoesNotReturnFromASiteThatItHadLeft` failed without the fix.
