# Bug 301: a planned site of a service delayed restorations

**Found by** a tester (a model) as a lead, and confirmed in virtual time. Planned sites had not been released.

**How it showed.** After a restart, an established connection's open waited for all of `failover_delay`. So did every flow of that service after a lost disk.

**Cause.** The owner waited for every site of the service to return its flows, and a planned site never answers.

**Fix.** It does not wait for a site that a current version shows as planned.

**Test.** `TestRestartDoesNotWaitForAPlannedSiteOfAService` fails without the fix.
