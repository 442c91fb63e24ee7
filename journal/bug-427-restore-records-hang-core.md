# Bug 427: a site's restore records hung the core for 30 s

**Found by** a tester of the protocol's limits (a model), on real processes.

**How it showed.** A member sent 75,000 restore records, each with another unknown policy ID.

**Cause.** Each became a group of its own, and the selector's work for one path is quadratic in its groups.

**Fix.** Beyond 256 groups to one site, a restored flow with an unknown policy or service gets the default policy or none. Beyond 2,048, a restoration creates no group.
**Cost:** an owner with more combinations of policy, service and paths to one site does not get those flows back.

**Test.** `TestRestoreRecordsCreateABoundedNumberOfGroups` fails without the fix.
