# Bug 72: uplink drains missed relayed and new flows

**Found by.** A tester of the routing core (a model), on real processes of release 0.2. A tester of the operator's tools found it too.

**How it showed.** Relayed flows stayed on a drained uplink. New flows took one if the other was metered, or while its site restarted. On a relay, `drain --wait` returned at once.

**Cause.** The search tested the cheapest legs, drained or not. Placement did not wait for a search. A restart cleared the known drain. Nothing probed a relay in use, and a relay counted only its own flows.

**Fix.** Drained legs rank last, a new flow waits up to 2 s for an undrained path, the drain outlasts a restart, and a relay in use is probed every 5 s. `--wait` also waits until the uplink has relayed nothing for 3 s. A relay cannot tell flows from control messages, so those can make it time out too.

Four scripts now pass. The fifth counts the client's own `mpls` as drained, so it also counts the relayed paths from there to the server's other uplink, which the search now finds (1,969 of 2,645). A copy that reads the server's end shows 0 of 2,538.

**Test.** `TestRelayedFlowsLeaveADrainedUplink`, `TestNewFlowsTakeCellularInsteadOfADrainedUplink` and `TestDrainOutlastsTheRestartOfItsSite` failed without the fix.
