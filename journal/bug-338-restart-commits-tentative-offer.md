# Bug 338: a restart carried out a tentative offer

**Found by** a tester of the routing core (a model), in 5 of 10 runs of code that had not been released.

**How it showed.** A call's line lost packets for 110 ms, which moved nothing. Its owner restarted 1 s later, and the call returned on another line, for `path_failed`.

**Cause.** The peer stores a tentative offer for about 3 s, and the restoration presumed that every stored offer had been committed.

**Fix.** The record says that an offer is tentative, and the commit of such an offer is journaled. A restoration completes it only if the journal names it.
The costs: such a failover writes the journal, for which it does not wait, and a crash before that write and before the binding arrives undoes it (bug 91).

**Test.** `TestRestartCompletesATentativeOfferOnlyAfterItsCommit` failed without the fix.
