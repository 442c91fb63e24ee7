# Bug 355: a failover waited for one journal write per flow

**Found by** a tester of the fixes (a model), in code that had not been released.

**How it showed.** Toward a peer of release 0.2, 4,000 flows within their dwell time took 6 s to leave a failed uplink.

**Cause.** Each commit marked its move in the journal. That made the site's entry count as unwritten, so the next flow waited for another `fsync`. An upgraded peer that had not acknowledged the offer was affected too.

**Fix.** The mark is still written at once, but no offer waits for it.

**Test.** `TestFailoverWithinDwellTimeWaitsForOneJournalWrite` failed without the fix.
