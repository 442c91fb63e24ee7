# Four exemptions that weaken the promises

A review (a model) found them. The times of the first three cases are worst cases of sweeps in virtual time. The attempts that are named by their subjects are commits with their reverts.

## A slow alternative

The contract allows 1.2 s plus 1.5 round trips for a failover to a path slower than 1.2 s.

| Round trip of the only alternative | Before | After |
|---|--:|--:|
| Direct, 2.3 s | 2.95 s | 2.80 s |
| Direct, 2.4 s | 5.04 s | 2.80 s |
| Direct, 2.48 s | over 15 s | 2.98 s |
| Through a relay, 1.4 s | 3.56 s | 2.69 s |
| Through a relay, 2.2 s | 5.00 s | 2.96 s |
| Through a relay, 2.48 s | over 15 s | 3.69 s |

**Fixed for tunnels, and up to 2.2 s through a home relay.** A search asked a slow relay for its legs before it tested a path, and did not use a tunnel whose uplink was under test. It now tests those paths at once, which
costs a request for each home relay and pair of uplinks. An urgent offer waited 150 ms for an acknowledgement that could not come, while its round trip expired. It now goes to the journal at once.
`TestFailoverToSlowTunnelIsInTime` and `TestFailoverThroughSlowRelayIsInTime` failed without that.
At 2.46 s a round trip is valid for only 40 ms, and expired before the commit. A failover now sends a request in every tick on such a path, so that the next answer follows at once.
`TestFailoverToPathOfNearlyMaximalRoundTripIsInTime` took 5.3 s without that. Every case of the table is now within the contract's limit.

**Given up beyond that.** P3 permits a move only after a round trip R on the new path. A path that was not being probed gets its first request once the failure shows, a time d after the onset, so the move needs d + R.
With probes every 500 ms, d is about 0.6 s, and R cannot exceed 2.4 s. A relay without a session adds its handshake to R. That is a bound for this probe rate, and no proof for every rate.
"Try probing paths in use every 300 ms" gained at most 0.16 s, and left 2.4 s at 3.0 to 3.2 s.
Expected failure: `TestFailoverThroughVerySlowRelayIsExpectedToExceedThreeSeconds`.

## A short return of a service's site

**Given up.** Without a return, the flow must leave its silent site at some time M. The owner and the site send finitely many packets before M, so the last `failover_delay` has a longest period g in which none is in transit.
An execution in which the site is reachable only within that period is the same to every gateway, and forbids the move. So returns shorter than g go unnoticed at any probe rate.
The proof covers no more than that, and g is a choice. The budget for a silent hub sets it, because a paused hub must read all that 3,000 peers sent meanwhile ([bug 12](bug-12-hub-overload.md)).

"Try probing a silent site of a service in every tick" narrowed it. The table gives the returns, of 14, after which the flow left too early:

| Return | 60 ms | 120 ms | 300 ms | 500 ms | 800 ms |
|---|--:|--:|--:|--:|--:|
| All uplinks | 10 | 1 | 0 | 0 | 0 |
| With the attempt | 0 | 0 | 0 | 0 | 0 |
| One unmetered uplink, not the flow's | 13 | 11 | 5 | 2 | 0 |
| With the attempt | 3 | 0 | 0 | 0 | 0 |
| Only the metered uplink, with or without it | 12 | 9 | 3 | 0 | 0 |

It caused a worse fault. One answer in a short return looks like one answer that got through heavy loss, and more requests find more of those. With 90% loss in each direction, flows left the site
after 14 to over 60 s (median 24 s), and with the attempt after 38 to over 60 s (five of seven stayed). It also had to bypass the budget, with 20 requests a second for each tunnel and peer.
Expected failure: `TestShortReturnOfServiceSiteIsExpectedToGoUnnoticed`.

## A round trip that grows during a pause

**Fixed up to 2.7 s.** The verdict came 1.2 to 2.4 s after the pause, so a growth of 1.6 s could override the dwell time. After a start or a pause of over 250 ms, it now waits until 0.2 s before the end of the
failover's 3 s, which exclude the pause. After a pause under 1 s, a path without critical flows may have failed up to 0.5 s before it, so that tolerates 2.4 s in the sweep.
The cost is that a flow within its dwell time leaves a path that is really dead up to 1.6 s later. `TestRoundTripThatGrowsDuringPauseKeepsDwellingFlow` failed without the fix. A shorter pause is [bug 243](bug-243-deep-buffer.md).

**Given up from 3 s.** In one execution the outbound direction fails during a pause of over 1 s, and the flow must leave within 3 s of its end. In the other its delay grows gradually beyond 3 s, and the flow must stay.
No request that leaves after the pause arrives within 3 s in either, so neither end can tell them apart. Between 2.7 and 3 s lies the time for the commit on a gateway that has just resumed.
Expected failure: `TestRoundTripThatGrowsDuringPauseIsExpectedToOverrideDwellTime`.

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
| Any other | Committed, if the guard permits it | That keeps P5 in both executions |

The test runs both executions of each row. It asserts the presumed one, and expects the other to fail.
