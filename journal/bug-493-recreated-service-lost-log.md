# Bug 493: a flow of a recreated service did not fail over once its owner had lost the log

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** A service was deleted and created again. The owner then restarted with an empty disk, or after one failed write of its log, and the flow stayed at a dead site.

**Cause.** The flow and its binding kept the old ID, which only the log related to a name (bug 410).

**Fix.** The flow takes the new ID, and sends it to its site. A log that starts anew after a failure gets the names, the sites and the pending closes again.
Bug 410 covers a disk that is lost while the service is still deleted.

**Test.** `TestFlowFollowsARecreatedServiceWithoutTheFirstLog` fails without the fix.
