# Bug 381: another open used up the wait for a restoration

**Found by** a tester of the fixes (a model), in 5 of 10 cases.

**How it showed.** After a restart, a tuple was opened again while its site was cut off. When the site returned, the flow got a new ID and another path, within its dwell time.

**Cause.** Each site had one wait of 1 s, which an open to any of its services started while it was still silent. No open waited later than 30 s after the start.

**Fix.** The site that a decision chooses has a second wait, from the first decision whose path has a round trip. It also applies after those 30 s, if the summary lists the site. It costs one round trip per site.

**Test.** `TestReopenedTupleWaitsForItsSiteOnceThatHasAPath` failed without the fix.
