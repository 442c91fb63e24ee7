# Bug 395: after both gateways restarted together, a later denial missed UDP flows

**Found by** a tester of the forwarder's fixes (a model).

**How it showed.** The responder sent first after the restart, and became the initiator. A denial of the real initiator then left 8 of 8 flows passing.

**Cause.** Only flows that were cut off, or owned by their responder's gateway, were saved.

**Fix.** `denied-flows.bin` holds every flow other than TCP after a stop, and those that have lasted 5 s within 5 s more. A record never admits a sender that is denied by itself.

**Cost.** Up to 2.7 MB every 5 s while such flows come and go.

**Test.** `TestDenialEndsALastingFlowThatItsResponderResumedAfterAJointCrash` covers the periodic write, and fails without it. The script, which stops both cleanly, failed before the fix and passes.

## Open: a flow that neither file holds

That is one under about 10 s old at a crash of both gateways, one beyond 65,536, or one from before a joint upgrade or the loss of both disks. Without a record, a responder that sends first is the same as
a host that opens a new flow, which must be allowed. The age and the count are trades against writes, and no fix for them was tried. `TestDenialEndsAFlowThatBothGatewaysForgot` is the expected failure.
