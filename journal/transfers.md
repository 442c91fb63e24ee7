# Giving transfers the capacity that is there

## The problem

Trials with real packets showed four faults of release 0.3. Selection compared a flow's rate with the stated upload capacity, and with nothing else.

| Situation | Release 0.3 | Now |
|---|---|---|
| Lines of 30 and 12 Mbit/s; the first is throttled to 1 under a transfer | 0.9 Mbit/s, also for a new transfer | About 10.5 after 5 to 10 s, **but 0.9 again for the second 30 s**, and then 10.5. A new transfer has 10.3 to 10.7 |
| Eight transfers on two lines of 10 | 8.7, all on one line | 15.4 to 16.2 in the first 20 s, then 17.5 to 18.1 |
| Eight downloads on lines of 20 and 1 | 1.2 to 1.4 in two of six runs | 17.9 |
| A line of 20 holds all packets for 1 s in every 10 | Under 12 after 9 of 24 stalls, down to 1.6 | 16.8 to 17.1 after all 8 |
| A line of 20 loses 2%, beside a clean one of 10 | 9, and back to 2 after 30 s | 9.1 from 2 to 15 s after the loss began, and for the next 75 s, at six of six branches |
| The wired line fails for 8 s in every 45 | The default flow paused 2.8 s in 7 of 8 later outages | Of four outages, only the first and the third paused it |
| A NAT with a full table, and an outage of 14 s | Resumed after 7.7 to 9.7 s | After 2.9 s |

The first row missed its target of 6 Mbit/s from 45 to 60 s after the throttling, until [the return was tested first](#testing-the-idle-line).
The new figures are one run each: seven or eight gateways in network namespaces, with several such meshes on five cores of a virtual AMD EPYC.

## Choices

| Question | Chosen | Alternatives, built only where stated |
|---|---|---|
| What is a path's capacity? | The rate that it delivers while rate control keeps finding a queue | A train of padded probes would also measure an idle line. It needs a new message in both directions, and a token bucket passes a short train at full speed |
| How does a transfer avoid a line that is bad only under load? | A hold on the group. P4 forbids remembering the line | Keeping load on the line costs that load for ever |
| When does the hold begin? | After an optional move had to be undone: for a fault, or by a return that raised the rate. So a transfer tries a throttled line once more, for 30 s | Built (`064c39dd`): also after any move that raised the rate. The transfer then kept 10.4 to 10.9 Mbit/s throughout. But that remembers a rate beyond P4's 10 s without an undone move, so it was removed |
| What if the inventory overstates both lines? | Each move is a trial, and the first return that gains is held | Holding any return would hold the flow on the slower line half of the time. Scaling the target's capacity by the error of the present line would forbid the move from the throttled line |
| How do parallel transfers spread? | One at a time, until no line promises more | Equal shares need more moves and add no rate. The first transfer to move has the second line to itself |

## What failed

The hold that followed any gain first compared the rate after a move with the peak of the 4 s before it. That peak still had the 27 Mbit/s from before the throttling, so 11 Mbit/s seemed a loss, and the upload returned.
Then two runs returned all the same: a lone fast flow splits off its group whenever the count of flows reads 2 by chance, and the new group had no hold.

Without the rule for loss, a download left the lossy line only by the drift to a lower cost, up to 20 s after its dwell time had ended.

A client that declares 200 Mbit/s found no line with 1.5 times that to spare, and never moved. Comparing proportional shares took `elastic_goodput_ratio` in `bufferbloat` from 0.79 to 0.83,
and critical time from 0.55% to 0.46% (simulated, 40 gateways, eight tuning seeds). Two of those seeds stay at 0.50 and 0.70.

## Testing the idle line

The return to a throttled line is now preceded by a test (`b18dbf38`). With real packets, one run each, a running download had 10.9 Mbit/s from 45 to 60 s after the throttling, and an upload 10.4, against 0.9 before.

| Option | |
|---|---|
| **Padding at the transfer's rate, until the deliveries lag** | Two messages, and no state at the peer. A failed test overloads the line for about 300 ms, and is repeated after 1 to 8 minutes |
| Copies of the transfer on a standby | It would use up the one replacement of a standby that P5 allows in 30 s |
| Moving, with the former path as a paused second one | The way back would be no change by the letter of P5, but a user would see two within seconds |

Only a transfer that has moved before is tested, so the spreading of parallel transfers takes no longer. With the [changes to rate control](false-rate-limits.md), one run each, eight downloads
had 17.1 to 18.1 Mbit/s on two lines of 10, and 18.1 on lines of 20 and 1. A download had at least 16.6 after each of eight stalls. Of five outages of a wired line, the first and the third paused the default flow for over 1 s.

## What stands in the way

- A token bucket whose burst exceeds the test, about 2.5 MB, passes it. The transfer then tries the line for 30 s, and is held afterwards.
- A new transfer starts on the lowest cost, and needs 3 to 5 s to leave a throttled line.
- A Flow API client declares its rates, so a throttled line looks full only if they reach 60% of its stated capacity. The simulator's flows are such clients, so the suite does not test the rest.
- After a port trial, only a peer's next probe shows that the former port works, so that case is close to its 3 s.
- Only the gateway that opened a transfer moves it, and it sees no other site's load on the remote uplink. Such a move asks for no grant, so many branches behind one full trunk may each move a transfer at once. That was not tested.
