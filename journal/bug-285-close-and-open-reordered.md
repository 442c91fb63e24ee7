# Bug 285: an open overtakes a close after a restart (open)

**Found by** a tester of the Flow API (a model), in 4 of 6 flows.

**Symptom.** Just after a restart, a stream closes a flow and opens its tuple with another policy or site. The new flow gets the old site, policy and transport.

**Cause.** The close waits for the flow's restoration, and the open does not wait for the close. The wrong site predates the fixes of bugs 70 and 83; the wrong policy came with them.

There was no time for a fix or a test.
