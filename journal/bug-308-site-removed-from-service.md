# Bug 308: flows at a site that was removed from their service (not a bug)

**Suspected by** a tester (a model), by reading: such flows might stay at that site.

**Result.** It did not reproduce, and no code changed. A flow of the Flow API leaves within 2 s, or when its dwell time ends, since an edit is no failure of its path. The forwarder opens a new flow at another site.

**Tests.** `TestFlowsLeaveASiteThatAnEditRemovesFromTheirService` and `TestPacketsLeaveASiteThatAnEditRemovesFromTheirService`.
