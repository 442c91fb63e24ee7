# Bug 410: flows never failed over after their service's deletion was undone

**Found by** a tester of the routing core (a model), on real processes.

**How it showed.** A service was deleted, and restored by a revert, a rollback or a new entry. Its flows then stayed at a dead site, or at one that no longer served it.

**Cause.** The new service has another ID, and a flow kept the old one.

**Fix.** The owner remembers the name of each deleted service, also in its log (bug 303), and resolves the old ID by that name. IDs in the configuration are unchanged.
If it loses its disk before the flow has taken the new ID (bug 493), it knows only the names in its genesis file. The flow then joins a later service that has both its address and its site.

**Second fix.** That left a flow without a tuple, to another address, or whose service returned at other sites only. While its service is deleted, a flow and its binding now have an *alias* for the ID: the top bit, and 31 bits
of a hash of the name. A site of either release stores and returns it like any unknown ID, so no layout changes. An upgraded site that knows of the deletion also returns the alias to an owner that missed it.
The first version sent it up to 2 s later, and its test waited 3 s instead of 1 s. A review (a model) found that; the deletion now starts the sweep, and the test waits 1 s again.
**Cost:** a deletion sends the bindings of that service's flows once more. Another name has the same alias with a probability of 2^-31; if two services have it, neither gets the flow.

**Open: neither end has the name.** The owner loses its disk before it has applied the deletion, or before the flow's binding has been sent again, its genesis file lacks the service, and the flow's site runs release 0.2 or has missed the deletion too.
Only a flow to the service's address then follows. The replicas' history has the name, but no query gives it to the routing core, and adding one was not tried.

**Test.** `TestFlowFollowsItsServiceOnceThatIsCreatedAgain` and `TestFlowLeavesItsSiteOnceItsServiceIsCreatedAtAnother` fail without the first fix.
`TestFlowFollowsAServiceThatWasDeletedWhenItsDiskWasLost` fails without the second, tests the address, and has the expected failure.

**With [path groups](path-groups.md),** the group stores the alias, so no list of names is needed. It stays open for a flow without a tuple, and for the forwarder's, if the owner loses its disk and never applies a version with the old service.
`TestFlowFollowsAServiceThatWasCreatedAgainWhileItsDiskWasLost` has the expected failure.
