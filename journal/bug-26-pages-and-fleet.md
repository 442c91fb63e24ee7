# Bug 26: the pages and `fleet` stated what they had not measured

**Found by** a tester who tried the product as a new user (a model).

| Symptom | Cause | Fix (5ccd30b) | Test |
|---|---|---|---|
| "Ready" and 0.00% loss with a dead trunk | Each view had its own rules | [One verdict](site-health.md) | `TestPagesAgreeWithCommands` |
| The fleet page stayed green through a fault | It never asked again | It refreshes itself | The same |
| A path's chart showed no outage | The page had only the samples of live paths | Outages are drawn | `TestPageShowsEarlierOutagesWithClockTimes` |
| A cut-off gateway blamed healthy regions | Each silent region was a fault | It reports that it is cut off | `TestGatewayThatReachesFewSitesBlamesNoRegion` |
| Uninstalled sites cost 12 MB a query, and appeared as shared faults | The inventory could not say that a site does not exist yet | [Planned sites](enrollment.md) | `TestPlannedSitesAreNeitherContactedNorCountedAsDown` |

These tests were not run again without the fixes. **Cost:** planned sites need feature level 4. A site that has a key and no gateway still counts as down.
