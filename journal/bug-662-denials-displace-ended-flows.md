# Bug 662: denied packets displaced the flows that a denial had ended from the history

**Found by** a tester of the recent fixes (a model), on real processes.

**How it showed.** Beside 100 denied packets a second, the stored minute had 5 of the 10 established flows that an edit had denied.

**Cause.** Both kinds shared one queue, in order of time.

**Fix.** An ended flow is stored with the moves, and refusals by a denial get only the room that is left.

**Test.** `TestRefusedDenialsAreStoredLast` failed without the fix. The script passes.
