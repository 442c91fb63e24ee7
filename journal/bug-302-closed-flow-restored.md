# Bug 302: a restart revived a closed flow

**Found by** the developer of bug 285's fix (a model), and confirmed in virtual time. A tester (a model) found it on real processes, as bug 333.

**How it showed.** A flow was closed while its remote site was cut off, and its owner restarted. The flow was restored, so an open of its tuple would get its site and policy.

**Cause.** Only the owner's memory held the unacknowledged close.

**Fix.** The summary (bug 78) lists such closes, and the IDs that were reported as not found. The next process refuses their restoration.

**Given up.** After a lost disk, the owner and the peer are in the same state whether the flow was closed or not, so one of the two is restored wrongly.
The same holds for a close that the summary lacks: one of the last 100 ms before a crash or 1.5 s before a power cut, or beyond 65,536. No design removes that case,
because a close must succeed while the disk stalls. On a healthy disk the case is **open, no time**: an `fsync` before each answer would close it, and was not tried.

**Test.** `TestRestartDoesNotRestoreAFlowWhoseCloseWasLost` fails without the fix. `TestRestartWithoutARecordOfTheCloseDoesNotRestoreItsFlow` is the expected failure.
