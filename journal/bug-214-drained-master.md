# Bug 214: draining a pair's master diverted nothing

**Found by** a tester of host routing (a model).

**How it showed.** After `service drain` on the master, 20 of 20 new flows still went to it.

**Cause.** The backup announced its missing virtual address as a drain too, so branches saw two equal sites.

**Fix.** The backup announces a standby, which ranks between available and drained. The probe's two bits were full, so it is a drain followed by an entry with state 0, which a5dadaf ignores.
Branches on that release still see equal sites. A backup's failed health check now also precedes its standby.

**Test.** `TestHealthyBackupPrecedesADrainedMaster` failed without the fix. `TestStandbyTakesNewFlowsOnlyFromADrainedSite` covers the branch. The script passes.
