# Bug 346: a denial that was committed again missed UDP flows that it had ended before

**Found by** a tester of the forwarder (a model).

**How it showed.** A denial ended 100 flows whose hosts kept sending, reverted, and was committed again. 13 and 46 of them then kept passing.

**Cause.** At the revert both gateways deleted the entries with their initiators, and whichever host sent first became the initiator.

**Fix.** A cut-off flow that is allowed again keeps its initiator, for 30 to 60 s if its entry is deleted.

**Test.** `TestRepeatedDenialEndsAFlowThatItsResponderResumed` failed without the fix.
