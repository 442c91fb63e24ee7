# Bug 611: a hung disk logs no `not ready`

**Found by** a tester of the operator's tools (a model), as a lead.

**How it showed.** While a write hung, `status` gave the cause `disk`, but the log had neither `not ready` nor `readiness problem resolved`, contrary to the monitoring guide.

**Cause.** Only the daemon's tracker logs. The core detects a stall, and adds it to each status directly.

**Fix.** The daemon reads the core's verdict every 2 s, on the loop's goroutine, because its own disk check can hang too, and logs the changes.

**Test.** `TestStalledDiskIsLoggedAsNotReady` blocks a write on a FIFO, and fails without the fix.
