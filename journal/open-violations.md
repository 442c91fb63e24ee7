# Violations at `52c735a`

None of these was fixed then; [random seeds](random-seeds.md) continues the list. [Failover within 3 s](failover-within-3s.md) has the causes of the older seeds, and [hub overload](hub-overload.md) those at 3,000 gateways.

| Run | Violation | What is known |
|---|---|---|
| `random` seed 414 | P1, 1 | Version 18 was acknowledged at 53.1 s, and every later edit was refused for lack of a quorum. No gateway applied it. Whether three logs hold it was not checked |
| Seed 361 | P3, 20 | Not traced |
| Seed 43 | P6, 1 | Not traced |
| Seed 204 | P5, 4; `failover`, 8 | Not traced |
| Seeds 145, 295, 396 | `failover`, 7 | |
| Seed 270 | `service_affinity`, 3 | Both ends restarted |
| Suite, `bufferbloat` seeds 7, 13, 23 | P5, 46 | The baseline strategies and the reference have such violations too |
| Suite, `one-way-failure` seed 15 | `failover`, 2 | Not traced |

Twenty audits of 300 processes, each on 8 cores, were all inconclusive: in the three logs that were read, the mean gateway stalled for 12% to 22% of the time.
They need about three times the cores. They still recorded these:

| Check | Count | Example |
|---|--:|---|
| P4 `default_path` | 99 | An isolated gateway answers `unreachable` after 4 s. A stall restarts its 10 s, which may explain it |
| `failover`, `service_affinity` | 34, 9 | Not read |
| P3 `second_path_link`, P4 `second_path_age` | 9, 8 | A move takes effect with a second path on a dead link. Perhaps the move was pending for seconds, and only its first path is confirmed by the acknowledgement |
| P5 `owner_dwell` | 12 | A restarted owner restores a paused second path that it did not have. Perhaps the peer had stored an addition whose acknowledgement was lost |
| `edit_deadline`, `open_deadline` | 1, 1 | Not read |
