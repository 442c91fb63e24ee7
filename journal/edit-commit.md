# Commit latency, refusal and failover

**Problem.** An edit should commit within 20 ms of one round trip to the leader (R) plus two quorum round trips (Q),
yet be *refused*, not unknown, on the minority side of a split. A gateway that has sent an edit and hears nothing
cannot refuse it.

| Option (by analysis) | Latency | Minority side |
|---|---|---|
| Send to the last known leader | R + 2Q | Unknown whenever that leader is on the other side |
| Get the leader's own answer first | R + max(R, Q) + Q: 45 ms over the floor from Britain | Always refused |
| **Ask all five; send when any names a live leader** | R + 2Q, if the nearest replica is within Q | Refused, except in a split's first 250 ms |

The query also starts the leader's quorum check, which hides the round trip to the nearest replica.

Two cases need care before saying "refused". A restarted leader stays silent about a term that its previous process
led, because a retransmitted request may already be in the log. And an invalid edit is refused without a log entry
only if no other copy exists; otherwise the refusal is committed, since the other copy could be valid later.

## Elections

etcd's Raft draws timeouts from a global random source. Only leaders are ticked, and followers call `Campaign` and
`ForgetLeader` from seeded timers. The first `split` run elected the European replica, and the median commit took
289 ms, about three times that of a central leader.

`leader-failover`, simulated, 41 gateways, seeds 1 to 10, six failovers each:

| Campaign delay after 500 ms of silence | Mean commit floor | Longest gap between acknowledgements, per seed |
|---|---|---|
| Uniform, up to 400 ms | 102 ms | 0.89 to 1.64 s |
| 4 Q, plus up to 150 ms | 75 ms | 1.08 to 2.32 s |
| The same, and defer once to another candidate's pre-vote | 73 ms | 0.99 to 1.17 s |

The second row was a wrong guess: I expected distance to spread the campaigns. Two replicas on opposite coasts have
the same Q, and split the vote twice in a row. Raft's pre-vote grants every request, so it prevents no such tie.
A replica defers only once per campaign, or one that can send but not receive would block all elections.

## A leader that outlives its quorum

Two of 300 random schedules, simulated, ended an edit as unknown where the promise demands an outcome.

| Trace | Cause | Change |
|---|---|---|
| One replica is paused and two stop receiving. For 3 s the leader and its last follower still attract edits; the refusal of one is lost | A referral proved a round trip to the leader, and nothing about its quorum. The pre-votes of the two also counted as contact | Only responses count. After 400 ms without a quorum of them, the leader withdraws all referrals |
| The leader's private uplink fails inbound, and its other trunk is overloaded. It leads for all 3.6 s of the fault | Raft checks the quorum in fixed periods of 1.5 s, and one stray response from each of two followers passes a period | The leader steps down after any second without a quorum of responses |

A third schedule had a healthy new leader, which the resent edit reached after 1.4 s while its neighbors took 0.1 s. Retransmissions rotate over
the paths that count as alive, so one loss on the best cost a timeout for each of the others. Each retransmission now also repeats its first fragment on the best path.

Rejected by analysis: a shorter period in Raft, which would depose every new leader whose first round trip is longer; and
followers that ignore such a leader, which leaves it refusing the vote that a group of three needs.

## A gateway that cannot reach the leader

In 1 of 62 later schedules (`random`, seed 272), the gateway's private path to the leader was down and its Internet path kept failing,
while both reached the other replicas. Requests and replies took seconds. A referral proves the follower's path to the leader, not the gateway's.

After each second without a reply, the gateway now sends another copy through a follower that has just named the leader.
The delay exceeds an intercontinental commit, so a healthy edit costs nothing extra. No other delay was tried.

| Seed 272, simulated, 25 gateways | Acknowledged | Unknown |
|---|---|---|
| Direct requests only | 66 | 18 |
| With forwarding | 84 | 0 |

The follower keeps no state. If it restarts, it may forward a retransmission again, and the leader may reject one copy and propose the other.
So once an edit has been forwarded, "unavailable" no longer proves a refusal, and an invalid edit needs a committed one.
Rejected by analysis: deduplicating requests on the leader, which needs a reply cache and gains only refusals during a loss of the quorum, where unknown is permitted.

## Heavy loss

Raft messages of one packet were first sent once. At `--scale 0.001` the trunks are overloaded, and those of one
replica drop 18% to 75% of packets. With that replica needed for the quorum, campaigns kept failing. Now everything
but heartbeats is retransmitted by the transport. Longest gap between acknowledgements, simulated, 20 gateways,
seeds 11, 12 and 13:

| | `process-faults` | `split` |
|---|---|---|
| Sent once | 23.4, 23.7, 2.8 s | 10.0, 17.5, 21.6 s |
| Retransmitted | 9.2, 5.0, 2.5 s | 4.1, 7.5, 21.3 s |

One run did not improve. Heartbeats, which carry the quorum check, and the gateways' queries are still sent once.

## Times in release 0.2

One run each. *Processes* is `pathmesh-lab run SCENARIO --scale 0.1 --seed 101`: 310 gateways on three virtual machines
with 8 AMD EPYC cores. *Simulated* is `--simulate` with 3,000 gateways. The floor is the round trip to the leader, two
quorum round trips and an fsync. A catch-up counts from the heal.

| Figure | Scenario | Target | Processes | Simulated |
|---|---|---|---|---|
| Commit over its floor, p99 | `steady-edits` | 20 ms | **36 ms** (median 19) | 15 ms |
| Propagation after acknowledgement, p99 and maximum | `steady-edits` | 500 ms, 3 s | 103 ms, 137 ms | 55 ms, 135 ms |
| | `process-faults` | | 182 ms, 480 ms | 98 ms, 298 ms |
| Longest gap between acknowledgements | `leader-failover` | 2 s | 1.19 s | 1.17 s (41 gateways, 10 seeds) |
| Refusal on the minority side | `split` | 3 s | 2.52 s | 2.51 s |
| Catch-up after a 60 s split | `split` | 3 s | 560 ms | 218 ms |
| Catch-up after a 10-minute split with no traffic | `long-split` | 10 s | not measured | 342 ms (310 gateways) |

The floor does not include the real delay between the three machines.
