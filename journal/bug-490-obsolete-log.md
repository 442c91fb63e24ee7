# Bug 490: an obsolete log revived a flow that both ends had closed

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** The data directory became read-only just after a placement, or a copy from then was restored. After the flow's close, a restart brought it back.

**Cause.** The log (bug 303) still held the flow's record, and nothing showed that it had missed the deletion.

**Fix.** A marker in the runtime directory holds the sequence number of the last write, even of a failed one. A file that ends earlier is ignored. After a reboot, the journal exposes a copy.

**Given up: a read-only disk, and then a reboot.** The disk is then as if the power had failed at its first refused write, when the flow had no binding and must be restored. The site holds the flow in neither execution.
A site of release 0.2 keeps nothing of a closed flow across the owner's restart, so its messages are the same in both.
A wall clock could tell them apart only after the 5 minutes for which flows are promised to return, and a gateway that has just booted cannot trust its own. The revived flow expires after 30 s.

**Failed attempt** (the commit "Try repeating an owner's last closes after its restart", and its revert). An upgraded site kept each owner's last 1,024 closes, and sent them ahead of the end of its restore records.
That passed the expected failure, whose reboot follows the close by 20 s. The flow still returned after six idle minutes, after 1,024 later closes, and after a restart of the site. A disk can be read-only for days,
so the site would need every close of every owner on its own disk. A flag in each update that says "my log has failed", which the site returns, would need less memory. It changes the protocol, ends with the site's restart too, and was not tried.

**Test.** `TestObsoleteLogRestoresNoFlow` fails without the fix, and has the expected failure.

**Ended with [path groups](path-groups.md),** which deleted the log.
