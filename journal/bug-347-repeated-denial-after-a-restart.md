# Bug 347: after a restart, a denial that was committed again missed UDP flows

**Found by** a tester of the fix of [bug 346](bug-346-repeated-denial.md) (a model).

**How it showed.** A denial reverted, both gateways restarted in turn, and the denial was committed again. 18 to 50 of 100 flows kept passing.

**Cause.** After the revert the responder's gateway often owns the flow. The initiator was then known only in memory, and a restarted gateway took the owner for it.

**Fix.** `denied-flows.bin` also holds such flows. For 30 to 60 s after a start, the next packet of one gets its initiator from there.

**Test.** `TestRepeatedDenialEndsAFlowThatItsResponderResumedBeforeARestart` failed without the fix. The script passes.
