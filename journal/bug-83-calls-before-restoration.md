# Bug 83: calls got `not_found` for flows that then returned

**Found by** a tester of the clients (a model).

**How it showed.** Just after a restart, 10 of 10 rate reports and closes failed so. The closed flows were restored, and the others had no lease.

**Cause.** Only opens waited for the peers to return their flows.

**Fix.** A call for an ID of an earlier process waits until the flow returns, or until none has for 5 s. A peer that is cut off can return one minutes later, so `not_found` now also
refuses that restoration. Answering `unavailable` for all that time would have kept clients from reopening flows that are really gone.
The costs: such a call can take 5 s or a whole catch-up, a stream's commands for other flows pass it, and a flow that is reported as not found loses its ID.

**Test.** `TestCallsWaitForTheRestorationOfTheirFlows` and `TestFlowThatWasNotFoundIsNotRestored` failed without the fix. The script passes.
