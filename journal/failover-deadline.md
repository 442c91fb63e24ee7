# A failover's steps follow from its deadline

[One failure deadline](one-failure-deadline.md) has since replaced most of these timers.

## Problem

At build A, 46 of 1,665 simulated `random` seeds broke a promise, 29 of them `failover`, P3 or P5. The verdict, the search and the offer each had their own
timeouts, and nothing bounded their sum. The wait for a filling buffer ([offers](offers.md#deep-buffers)) had used up the slack: the tests of the first
five rows pass on `a5dadaf`, which has no such wait.

| Seeds | Cause | Mechanism now |
|---|---|---|
| 70058, 60162, 61375 | On a path of 250 ms or more, the miss, two waits for a first answer and the bursts added up to over 3 s | A test has a deadline, 2.9 s after the earliest possible onset. Its 20 requests leave early enough to time out by then |
| 61011, 61318 | After a rise in the round trip, the verdict waited up to 3.1 s. That had been called undecidable | The deadline ends that wait |
| 70404, 60651, 60885, 61481, 61427, 100005, 100028 | The alternatives gained delay, so all looked suspect and acknowledgements were late. The journal could not replace those if the last binding was unacknowledged too | In the last 300 ms, P3's round trip is enough, and the journal stores the offer under the flow's ID alone |
| 61738, 70068 | Bursts of loss alternated between the directions. An echo that the peer had held revived the path, and the wait began again | The deadline stands until a round trip that began after the revival completes |
| 70315 | One round trip of 7.7 s, from a pause, was still the timeout a minute later, because inbound probes made the path look slow | Only completed round trips show that a path is slow |
| 70315 | A search sampled one other relay per second | Up to 2,000 sites times relays, it asks all in every round |
| 73, 10259, 20181 | The destination reached no relay, knew no owner, and had only a NAT. That is expensive, not undecidable | Up to 64 sites, it pings all of them |

The last two are not solved for larger meshes. An exhaustive search after a regional outage at 3,000 gateways would send each relay thousands of
queries a second, by estimate; it was not measured.

A peer of wire version 2 used to switch paths on receiving an offer. Since the journal can store any offer, that peer now gets only the binding, and the adapter is gone.

## What failed

| Attempt | Result |
|---|---|
| Test the unmetered tunnels that are down before taking a metered one | No effect on the case in question: the repaired tunnel was alive, and ranked last for the loss of its short outage |

## Executions that the owner cannot tell apart

`internal/gateway/undecidable_test.go` plays both pairs. The flow is within its dwell time.

| Case | One execution | The other | Choice |
|---|---|---|---|
| Packets in flight (seed 20789) | The inbound delay is 3.5 s, and that direction fails at T. `failover` demands a move by T + 3 s | Nothing fails, and P5 forbids the move. Until T + 3.5 s, the owner receives the same on the path. The peer's packets take as long to show anything, so it has nothing to report | Stay |
| A very deep buffer | The path fails at T | A queue grows from nothing to over 3 s between two packets. A packet sent in between would have had an intermediate delay, so by ground truth there was no silence of 1.1 s. More probes only raise the rate of growth that this needs | Move |

An independent review by a model bounded both. The first needs a one-way delay of over about 1.9 s. The second needs the factor of
growth times the packet interval to reach 3 s, so it excuses no `bufferbloat` seed unless that seed's factor is shown.

It rejected two more arguments. These are trade-offs:

- **A crash at the commit** of a failover within the dwell time restores the peer's paths, which P5 calls no change. Writing the journal first would
  shorten the window from one write to the gap after it, but a slow disk would then delay a verdict that has only 100 ms of slack.
- **An unknown UDP tuple after a restart** waits 1 s for a silent site. Waiting for `failover_delay` would keep its affinity, and block new flows for as long.

## Result

Of 319 fresh simulated seeds at build B, 12 broke a promise: 2 `failover`, 1 P5, and 9 the order of `default_path`, whose check had just become stricter.

## Open

Seed 70156: a relay pauses for 1.9 s, and a trunk of the path fails 0.35 s before it resumes. The released packets look like a filling queue, so the deadline starts again. Seed 104075 is alike.

Seed 100328: a path with an inbound delay of 13.5 s fails in both directions. Each echo still in flight revokes the verdict. The peer hears the silence at once, and could report it on another path.

Seed 104034: a partition takes a site's last relay, and its NAT opens only 2.7 s later. The flow leaves after 3.35 s.

Seed 104090 (P5, at the destination, 0.8 s after the owner's restart) was not traced.

Builds A and B are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
