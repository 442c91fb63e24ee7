# The rare violations, other than `failover` and `dwell`

## Problem

In about 2,500 `random` seeds and nine audits, each of these causes appeared one to three times. Each was traced at the commit that showed it,
because any change to routing shifts the seeds. A seed that passes afterwards proves nothing, so each fix but that of 60041 has a directed test.

## P1: edits that ended as unknown

An edit may be unknown only if its majority vanishes, so the checker was right each time.

| Seed | Cause | Fix |
|---|---|---|
| 20047, 60478 | The leader was behind a full queue, or 45% loss. Its heartbeats kept the others from electing | Three followers that find it slow ignore it |
| 60381 | Responses that were reordered by 7 s gave a minority's leader its quorum | Responses echo the leader's timestamp |
| 60885 | With round trips of 0.5 s, a campaign timed out before its votes returned, and the new leader then spent two round trips on a quorum check | The timeout is two round trips, and a second copy skips the check |

A leadership transfer was rejected on paper: the slow leader would have to send it through the same queue.

With a round trip of 480 ms on all links and a leader that dies in flight, 18 of 40 edits were unknown, and now none is. At 560 ms it is 34 and 23.
Seed 60885 is between the two, and still had two of its three. Five seconds hold only so many round trips.

## The others

| Check | Seed | Cause |
|---|---|---|
| P6 | 60039, 60225, 60545 | One message carried the bindings of flows on several paths, and took only one or two of them. The path that delivered was never tried |
| `availability` | 70211, 70147 | Signals through a silent relay used the whole budget for the handshake with that relay |
| | 60457 | The request timed out while it had a path, and waited for a preferred one |
| P4 | 60975, 70299 | The preferred path had answered, but one later request was overdue when the wait ended |
| P4 | 103005, 103022 | After a repair, a preferred path that was down got less time than its round trip. Only the stricter check showed that |
| P4 | audit 101 | The test of an isolation began only after its 10 s, so a request that timed out in the eleventh second was refused |
| P2 | audit 108 | A restoration from a stale binding kept its old version. The record was not kept, so all three ways to that were closed |
| `service_affinity` | 70499, 61862 | The site, or the only relay to it, had just restarted, and its paths were not yet tested |
| | 60041 | A relay fell silent after reporting a leg, and the outage counted from that report |
| | 110014 | A restarted site was sent a binding with the site epoch of the offer to another site |

Open: in seed 70782 (P4), hole punching took 2.6 s on a tunnel that the checker takes as open. In 110162 (`availability`), no handshake response
arrived for 3 s, and the flow was placed after 4.3 s.

## Exemptions of the checker

| Finding of the review | Result |
|---|---|
| A closed NAT postponed P6 | Only a tunnel between two NATs does |
| P6 is judged only up to a round trip of 2.5 s | Kept: that is the definition of *delivers* |
| A default move ignored the second path, and 3 s of answers | Both paths count, after one probe interval |
| A preferred default path counted only after 3 s, and up to twice the chosen round trip | It counts from the request, and whenever the wait allowed it two round trips. Waiting 2.5 s for each dead first choice would be the alternative |
| `availability` ignored round trips over 1 s | Removed. The gateway then needed 2.5 s after a handshake, beyond its 4 s |
| A flow that is new again skipped P2 to P4 | It is a decision. The gateway cannot tell when, so it treats every possibly stale binding as one |

## Cost of a seed

In one profile of 35 s, the simulation took 81% and the checker 8%, and no listed function over 6% by itself. A profile-guided build gained nothing:
8.7 to 10.8 s against 8.1 to 9.8 s, in three alternating runs of another seed on a loaded machine.
