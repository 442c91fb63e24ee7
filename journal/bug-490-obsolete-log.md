# Bug 490: an obsolete log revived a flow that both ends had closed

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** The data directory became read-only just after a placement, or a copy from then was restored. After the flow's close, a restart brought it back.

**Cause.** The log (bug 303) still held the flow's record, and nothing showed that it had missed the deletion.

**Fix.** A marker in the runtime directory holds the sequence number of the last write, even of a failed one. A file that ends earlier is ignored. After a reboot, the journal exposes a copy.

**Open, no time: a read-only disk, and then a reboot.** The disk is then as if the power had failed at its first refused write, when the flow had no binding and must be restored. The site holds the flow in neither execution.
That is no proof: a site that remembered its closes could tell them apart, which was not tried.
A wall clock could tell them apart only after the 5 minutes for which flows are promised to return, and a gateway that has just booted cannot trust its own. The revived flow expires after 30 s.

**Test.** `TestObsoleteLogRestoresNoFlow` fails without the fix, and has the expected failure.
