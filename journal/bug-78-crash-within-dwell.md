# Bug 78: a crash changed a path or a service site

**Found by.** The project's own documents stated it.

**How it showed.** Three kinds of crash could undo a move within the dwell time. After a restart, a UDP or Flow API tuple went to another site if its own was silent for 1 s.

**Cause.** Moves could take effect before anything durable knew of them. A restarted gateway cannot tell an old tuple from a new one until each site has answered.

**Fix.** Commit 5ccd30b stores every offer before its commit; otherwise a flow returns on the paths that its peer uses (see bug 91).

**Failed attempt.** In e0ba213, a tuple that may be old waited for `failover_delay`, up to 4 s. New flows look the same, so they waited too,
and 12 of 53 random seeds violated `availability`. That wait was reverted.

**Second fix.** The owner keeps a summary with a hash of each service tuple, and only those tuples wait. It is written to the runtime directory within 100 ms, to the disk within 10 s, and to both when the gateway stops.
Moving the flow back when the old binding arrives was rejected on paper: it changes the site twice. The wait also ended 30 s after the start, which cut a longer `failover_delay` short.

**Given up: a tuple that the summary lacks.** Take a restarted owner with no record of tuple T, and a service whose site A is silent while B answers.
In one execution T was at A, and must not go to B before `failover_delay`. In the other T is new, and must go to B within 3 s plus 4 round trips (`availability`), which can be earlier.
The owner's state and every packet are equal in both. So no rule is right after a lost disk, and e0ba213 measured the other choice.

A reboot after a disk took no write leaves the same state. A mere crash on such a disk is covered by the log's copy in the runtime directory (bug 303).

**Third fix.** The summary lacked the tuples of the last 100 ms before a crash, or the last 10 s before a power cut. A placement now waits until its tuple's hash is in the log (bug 303).

**Given up: a move to the default path, followed by a lost disk.** In one execution the owner is cut off, moves the flow, and loses its disk; P5 then demands the default path.
In the other it is merely down for as long, and loses its disk; the flow must then return on its own path. The remote site heard nothing in both, and the disk is empty in both.
Release 0.2 presumed the move, which was bug 68. `TestLostDiskDoesNotUndoUnacknowledgedMoveToDefaultPath` is the expected failure.

**Test.** Each part of the first fix was disabled in turn:

| Disabled | A test that fails |
|---|---|
| Reading moves from the journal | `TestCrashDoesNotUndoUnacknowledgedMoveToDefaultPath`, and seven others |
| The journal's copy in the runtime directory | `TestCrashKeepsMoveToDefaultPathThatFullDiskDidNotJournal` |
| The commit's wait for the journal | `TestUnacknowledgedMoveToDefaultPathWaitsForJournal` |
| Journaling a commit within the dwell time | `TestCrashWithinDwellTimeRestoresOfferedPathOnlyAfterCommit` |
| The offer in a restore record | `TestCrashAfterCommitRestoresOfferedPathOnlyIfItDelivers` |
| The guard of a restoration | `TestCrashBetweenJournalAndCommitKeepsDwellTime`, and three others |

`TestRestartKeepsUDPTupleAtItsSilentSite` and `TestSummaryFollowsTheOpenTuples` fail without the fix.
`TestRestartWaitsForTheSiteOfTheNewestTuple` was an expected failure before the third. `TestLostDiskKeepsUDPTupleAtItsSilentSite` is the expected failure.

**With [path groups](path-groups.md),** the summary is gone, and every tuple waits for a silent site in the 35 s after a reboot. The wait counts from that site's last answer, less 200 ms, which keeps `availability` for the default `failover_delay`.
A move that a reboot undoes is now within the contract. What stays open is a longer `failover_delay`. Waiting all of it held a new tuple for 11.7 s in a regression script, so the wait ends after 3 s: `TestRebootKeepsATupleAtASiteThatIsSilentForLessThanALongFailoverDelay`.
