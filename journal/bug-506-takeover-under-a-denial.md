# Bug 506: under a one-way denial, a switchover gave calls the denying policy

**Found by** a tester of the fixes (a model).

**How it showed.** The backup owned 8 of 8 of the data center's calls under the denial's name, on a forbidden transport. They resumed 1.2 s after the switchover.

**Cause.** The flow that carries the query for the origin was classified in the guessed direction, and stayed after the answer. The query waited for the sweep to notice the local host's packet.

**Fix.** The query takes the denied packet's path instead, and the flow gets the policy that the answer names. No flow with a tuple gets a denying policy from its reverse. The local host's first packet starts the query.

**Test.** `TestGatewayThatTakesOverAFlowToADeniedHostKeepsItsPolicy` failed without the fix. The script passes.

**A denial just after the switchover** stopped those flows, because the backup cut off an entry whose initiator it had only guessed. It now asks first, and announces no such cut-off before the answer.
`TestDenialOfTheResponderJustAfterASwitchoverEndsNoFlow` failed without that.
