# Bug 221: a planned site counted as a service's site

**Found by** a tester of the latest changes (a model).

**Symptom.** The last installed site of a service could be revoked if a planned one remained. A dry run missed the flows of a site that left a service. A rollback did not restore a deleted planned site.

**Cause.** The checks counted sites without a key, the preview looked only at paths, and a revert took every site to have a key.

**Fix.** The review refuses such an edit, the preview moves those flows, and a revert creates a site that has no key.

**Test.** `TestServiceKeepsAnInstalledSite`, `TestDryRunCountsTheFlowsOfASiteThatLeavesAService` and `TestRollbackRestoresADeletedPlannedSite` failed without the fix. The tester's script no longer shows the bug.
