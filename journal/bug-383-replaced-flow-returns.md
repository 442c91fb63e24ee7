# Bug 383: a replaced flow returned after its replacement was closed

**Found by** a tester of the fixes (a model).

**How it showed.** After a restart, a tuple whose site was silent was opened again, placed elsewhere and closed. The site then returned the old flow, which gave its policy to the tuple's next open.

**Cause.** Only a live replacement made the owner refuse the old flow.

**Fix.** After a start, the owner remembers up to 65,536 tuples of clients' flows that ended while a site could still hold them, and refuses their restoration.
They are in memory only, so a second restart before that site returns is a case of bug 302.

**Test.** `TestFlowDoesNotReturnAfterItsReplacementWasClosed` failed without the fix.
