# Bug 383: a replaced flow returned after its replacement was closed

**Found by** a tester of the fixes (a model).

**How it showed.** After a restart, a tuple whose site was silent was opened again, placed elsewhere and closed. The site then returned the old flow, which gave its policy to the tuple's next open.

**Cause.** Only a live replacement made the owner refuse the old flow.

**Fix.** After a start, the owner remembers the tuples of clients' flows that ended while a site could still hold them, and refuses their restoration.
They are in the log (bug 303), each with the boot that closed it, so that they outlast a second restart and refuse no later flow. A lost or failed disk is a case of bug 302.

**Test.** `TestFlowDoesNotReturnAfterItsReplacementWasClosed` failed without the fix, and `TestReplacedFlowDoesNotReturnAfterASecondRestart` fails without the log.
