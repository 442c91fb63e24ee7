# Bug 202: a service flow did not fail over during its restoration

**Found by.** A tester (a model), on real processes, in code that had not been released.

**How it showed.** The flow's site died after it had returned the flow. An open of the tuple took 30 s, and the flow was lost.

**Cause.** The restoration looked for a path only to that site.

**Fix.** Once that site is unreachable and `failover_delay` has passed, any site of the service may take the flow. A flow whose only live path is forbidden is restored on it.

**Test.** `TestFlowThatIsBeingRestoredFailsOverToAnotherSite` failed without the fix. The script now passes.
