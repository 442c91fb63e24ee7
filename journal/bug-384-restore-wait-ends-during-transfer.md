# Bug 384: the wait for a restoration ended while records were still arriving

**Found by** a tester of the fixes (a model).

**How it showed.** After a lost disk, 9,344 of 80,000 reopened tuples changed their site, although that was healthy.

**Cause.** The wait was 1 s, however many flows the site had to return.

**Fix.** It lasts until that site has sent no restore record for 1 s, and still ends 30 s after the start.

**Test.** `TestReopenedTupleWaitsWhileItsSiteReturnsFlows` failed without the fix.
