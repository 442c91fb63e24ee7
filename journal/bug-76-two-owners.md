# Bug 76: a restart during a simultaneous open left two owners

**Found by.** A tester of the clients (a model), on real processes of release 0.2.

**How it showed.** In 4 of 6 runs, both ends still owned the tuple 38 s after the restart.

**Cause.** The other end's binding arrived before the restore record, and only a new binding resolved the conflict.

**Fix.** A restored flow is compared with an inbound one of the same tuple, and is closed as `superseded` if it must yield.

**Test.** `TestRestartDuringSimultaneousOpenLeavesOneOwner` failed without the fix. The script now passes.
