# Bug 412: a flow whose link failed during its owner's restart was not restored

**Found by** a tester of the routing core (a model), on real processes.

**How it showed.** Only cellular or a relay joined the two ends after the restart. The flow had not returned after 40 s, and its site kept sending on the dead link.

**Cause.** Only a flow makes the selector search for such paths, and the owner had none.

**Fix.** The owner searches for each site that may hold its flows, on any transport, 64 at a time. After 30 s it does so for 4 s in every 16. The log (bug 303) keeps those sites through a reboot.
After a lost disk only the site knows of the flow, so a site searches for 4 of its silent owners in those 4 s. **Cost:** those probes, also on metered uplinks, for up to 5 minutes.

**Given up: 3 s after a lost disk.** The flow then returns after about 20 s, and later if many owners are silent. The owner does not know whom to ask among thousands of sites (bug 79 has that bound).
To the site, an owner that waits behind a relay looks like a dead one. It would have to search for all its silent owners twice a second, which after a split is 1,500 searches through relays that serve the flows that are failing over.
That is an argument of cost for a large mesh, and no proof.

**Failed attempt.** "Try searching for silent owners without a pause" brought the return from 20.3 s to 12.0 s, in virtual time with seven sites. A dead owner then cost the relays 2,516 more packets in 48 s instead of 1,578,
and its site's cellular uplink carried 612 instead of 426. A search that starts at the first missing probe would cost more still, and was not tried.

**Test.** `TestFlowWhoseLinkFailedDuringARestartReturnsOnCellular` fails without the fix. `TestFlowWhoseLinkFailedWithItsOwnersDiskReturnsOnCellular` requires the return, and expects its lateness.

**Ended with [path groups](path-groups.md).** The reopened tuple searches for its site like any new flow. `TestFlowWhoseLinkFailedDuringARestartReturnsOnCellular` now asserts 3 s after a reboot too.
