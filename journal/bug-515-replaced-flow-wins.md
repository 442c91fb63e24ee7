# Bug 515: after a second restart, a replaced flow returned instead of its replacement

**Found by** a tester of the fixes (a model).

**How it showed.** An isolated owner restarted, and a client opened a tuple anew. After another restart, the tuple's old ID returned, and the client's current one was lost.
The same happened without isolation if the replacement was at another site of its service, and the old site answered first.

**Cause.** The first restoration of a tuple wins. The log recorded that a tuple had been replaced only once the replacement was closed.

**Fix.** A client's placement that may replace a flow of an earlier boot adds an entry to the write that it waits for anyway. The next process refuses the tuple's older flows, and gives the replacement a dwell time if one returns.
The entry is deleted if the open is not placed after all. **Cost:** 18 bytes in the log for such a placement, for up to 10 minutes after a start.

**Test.** `TestReplacementOutlastsASecondRestartOfAnIsolatedOwner` and `TestReplacementAtAnotherSiteOutlastsASecondRestart` fail without the fix.
`TestOpenThatWasLoggedButNotPlacedReplacesNoFlow` fails without the deletion.
