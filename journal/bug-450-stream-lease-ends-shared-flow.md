# Bug 450: one stream's lease ended a flow that another stream held

**Found by** a tester of the clients (a model), by reading, and confirmed on running gateways.

**How it showed.** A stream held a flow without a lease. A second one opened its tuple with `lease_seconds`, and the flow expired when that ran out.

**Cause.** The table has one lease for a flow, and the last claim replaced it.

**Fix.** The flow lasts until the last lease of its streams ends (bug 511).

**Test.** `TestLeaseOfOneStreamDoesNotEndAFlowThatAnotherHolds` fails without the fix.
