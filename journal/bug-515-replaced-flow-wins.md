# Bug 515: after a second restart, a replaced flow returns instead of its replacement (open, no time)

**Found by** a tester of the fixes (a model).

**How it showed.** An isolated owner restarted, and a client opened a tuple anew. After another restart, the tuple's old ID returned, and the client's current one was lost.

**Cause.** The site returns the old flow before the owner restores its own record of the new one, and the first restoration of a tuple wins.

**Not tried.** Refusing a returned flow whose tuple has a later record in the log.

**Test.** `TestReplacementOutlastsASecondRestartOfAnIsolatedOwner` is the expected failure.
