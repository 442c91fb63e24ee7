# Bug 302: a restart revived a closed flow

**Found by** the developer of bug 285's fix (a model), and confirmed in virtual time. A tester (a model) found it on real processes, as bug 333.

**How it showed.** A flow was closed while its remote site was cut off, and its owner restarted. The flow was restored, so an open of its tuple would get its site and policy.

**Cause.** Only the owner's memory held the unacknowledged close.

**Fix.** The summary (bug 78) lists such closes, and the IDs that were reported as not found. The next process refuses their restoration.

**Second fix.** The summary lacked the closes of the last 100 ms before a crash or 1.5 s before a power cut, and those beyond 65,536. They are now appended to the log (bug 303),
and `CloseFlow` and a final `not_found` wait for that write. A stream's close has no answer, so one that a crash overtakes equals one that was never read. Its write starts at once.
**Cost:** one synced write before the answer.

**Given up: a lost disk, or a reboot after a failed or stalled one.** Take a flow whose site is cut off. In one execution it is closed, and in the other it is not. If the disk takes no write or is then lost, the site
and the next process are in the same state in both, so one of the two is restored wrongly. The close cannot be refused instead: a lost disk comes after the answer, and a flow must be able to end while a disk fails.

**A crash while the disk fails or stalls** is covered by a second copy of the log in the runtime directory, which has its own writer and is awaited too. A start prefers it.
**Cost:** the log's size in memory. `TestRuntimeCopyOutlastsACrashWhileTheDiskFails` fails without it. The simulator has no such copy.

**Test.** `TestRestartDoesNotRestoreAFlowWhoseCloseWasLost` fails without the first fix, and `TestAnsweredCloseOutlastsARestart` without the second.
`TestLostDiskDoesNotRestoreAFlowWhoseCloseWasLost` and `TestCloseOnAStalledDiskOutlastsAReboot` are the expected failures.

**Ended with [path groups](path-groups.md).** A close frees its slot in runtime memory, and no flow returns after a reboot unless a client opens its tuple. `TestRestartKeepsExactlyTheOpenFlowsWhateverTheDiskAndTheRemoteSiteHave` and `TestFlowsDoNotReturnAfterARebootUnlessAClientOpensThem` cover both.
