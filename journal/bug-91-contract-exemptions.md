# Four exemptions that weaken the promises

A review (a model) found them. No fix was tried, and the arguments have had no independent check.

| Case | Argument | Expected failure |
|---|---|---|
| A slow alternative | Open, no time. The move waits for a round trip that began after the suspicion | `TestFailoverToSlowPathIsExpectedToExceedThreeSeconds` |
| A short return of a site | A return between two probes looks like none. That bounds only returns below the probe interval, not 1 s | `TestShortReturnOfServiceSiteIsExpectedToGoUnnoticed` |
| Growth during a pause | An outbound delay that grew to 4 s and an outbound failure look the same for 3 s. One forbids a move and the other demands it. Smaller growth is open | `TestRoundTripThatGrowsDuringPauseIsExpectedToOverrideDwellTime` |
| A path that only the peer applied | See the section of that name | `TestCrashDuringMoveRestoresTheOwnersLastPath` |

## A path that only the peer applied

**Fixed for paths to one site.** Since 5ccd30b the peer only stores an offer, and applies nothing before the owner's commit. A crash before the commit of a failover
within the dwell time restores the old path (`TestCrashWithinDwellTimeRestoresOfferedPathOnlyAfterCommit`).

**Given up: a crash that hides the commit.** A commit takes effect at the owner, and reaches a peer or the disk only later. Neither may be awaited without end, because a
failover has a deadline and a disk may stall. Take the last message that the owner needs before it commits, and a stalled disk. In one execution that message is lost.
In the other it arrives, the owner commits, and what it sends next is lost. The owner then crashes, and restarts over 3 s later, when both paths deliver.
The peers and the disk are equal in both. The first demands the old path and the second the new one: anything else is a change that no failure permits
within the dwell time, and after it a flow that returns on another path. More messages or writes only change which one is the last.
Withholding the flow until its dwell time ends would cost up to 30 s without any path.

So one execution of each pair is restored wrongly, and the gateway chooses the lesser harm:

| Move | Presumed | Why |
|---|---|---|
| To another site | Committed | The move was due when it was offered. Undoing it would reset a connection twice |
| A failover within the dwell time | Not committed | The peer then sees no change, and the offer may have been tentative |
| From a tentative offer | Not committed | Most such offers never are (bug 338) |
| Any other | Committed, if the guard permits it | That keeps P5 in both executions |

The test runs both executions of each row but the third. It asserts the presumed one, and expects the other to fail.
