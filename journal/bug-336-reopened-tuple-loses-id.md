# Bug 336: a tuple that was opened just after a restart lost its flow's ID

**Found by** a tester of the routing core (a model), in 2 of 2 runs.

**How it showed.** The open returned the old path under a new ID. Calls for the old ID got `not_found`, and no event ended it.

**Cause.** The restore record passed its decision to the waiting flow, and its ID was closed.

**Fix.** The waiting flow takes the restored ID, and the site epoch with it. Other clients see it as `RESTORED`. A client that was shown the waiting flow's ID sees that close as `superseded`.
An open that has stopped waiting for a silent site has already answered with a new ID, so that flow still replaces the old one.

**Test.** `TestTupleThatIsOpenedBeforeItsRestorationKeepsItsID` and `TestTupleWithAnotherDestinationKeepsItsFlowAfterARestart` fail without the fix. The script passes.
