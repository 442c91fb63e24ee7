# Bug 410: flows never failed over after their service's deletion was undone

**Found by** a tester of the routing core (a model), on real processes.

**How it showed.** A service was deleted, and restored by a revert, a rollback or a new entry. Its flows then stayed at a dead site, or at one that no longer served it.

**Cause.** The new service has another ID, and a flow kept the old one.

**Fix.** The owner remembers the name of each deleted service, also in its log (bug 303), and resolves the old ID by that name. IDs in the configuration are unchanged.
If it loses its disk before the flow has taken the new ID (bug 493), it knows only the names in its genesis file. The flow then joins a later service that has both its address and its site.

**Open, no time:** such a flow without a tuple, to another address, or whose service returned at other sites only. It stays at its site. Asking a replica's history, or naming the service in the binding, was not tried.

**Test.** `TestFlowFollowsItsServiceOnceThatIsCreatedAgain` and `TestFlowLeavesItsSiteOnceItsServiceIsCreatedAtAnother` fail without the fix.
`TestFlowFollowsAServiceThatWasDeletedWhenItsDiskWasLost` tests the address, and has the expected failure.
