# Bug 427: a site's restore records hung the core for 30 s

**Found by** a tester of the protocol's limits (a model), on real processes.

**How it showed.** A member sent 75,000 restore records, each with another unknown policy ID.

**Cause.** Each became a group of its own, and the selector's work for one path is quadratic in its groups.

**Fix.** Beyond 256 groups to one site, a restored flow with an unknown policy or service gets the default policy or none. Beyond the limit that bug 491 describes, a restoration creates no group.

**Test.** `TestRestoreRecordsCreateABoundedNumberOfGroups` fails without the fix.
