# Bug 203: a lost disk ended the flows on an added uplink

**Found by.** A tester (a model), on real processes, in code that had not been released.

**How it showed.** 0 of 10 flows returned after a restart with an empty disk.

**Cause.** A restore record was refused if the outdated version lacked its uplink.

**Fix.** Such a record is held until the gateway has caught up.

**Test.** `TestFlowOnAnAddedUplinkOutlastsALostDisk`. It failed without the fix. The script now passes (3 of 3).
