# Standbys

[The design page](../docs/design/redundancy.md#standbys) has the rules. All figures are simulated unless they say otherwise.

## Result

[Where the time goes](where-the-time-goes.md) has the figures of `main-job` at 3,000 gateways. While the model let a hub resend without the real forwarder's limit, seed 101 had 0.099% of avoidable time, and recovered from the busiest trunk in 212 ms (p99 637).
A flow that its copies keep within its SLA is in no percentile.

**What stood in the way** then. [Grants](grants.md#admitting-what-is-known-to-be-spare) and [the change of site](site-change.md) have since been shortened.

- *The busiest trunk.* Its load nearly equals what the other two can spare, and the hub does not know how that divides. It admits a window, waits about 150 ms for the queues to respond, and needs
  four such rounds, of which the interactive flows take two or three. Only a capacity that is known beforehand would save them.
- *Critical flows.* Their second paths already hide a trunk's failure. On seed 2, 345 of their 347 avoidable seconds were the dark data center: its flows change site about 150 ms after
  `failover_delay`, because that counts from the first unanswered test of every path. No standby can lead to another site.

**Where capacity is short** (`--scale 0.03 --hub-load 3000`), on seeds 101, 103 and 105:

| | `--disable standby` | With standbys |
|---|--:|--:|
| `main-job`: avoidable time of all flows, % | 0.69, 0.37, 1.48 | 0.99, 0.14, 1.14 |
| Of critical flows | 0.051, 0.049, 0.067 | 0.096, 0.039, 0.078 |
| Overload after the busiest trunk fails, s | 2.1, 0.1, 2.2 | 1.8, 0.2, 5.9 |
| `herd`: avoidable time, % | 1.41, 0.20, 1.17 | 1.45, 0.20, 0.59 |
| Its overload, s | 43, 12, 32 | 45, 9, 28 |

So the gain there is small, and critical flows do worse on two of three seeds. Standbys halve the time on the dead path, but most of the time is spent under rate limits afterwards.
On seed 101 the first two windows overloaded the small trunk before its queue was seen. Copies are never withdrawn from a growing queue, which is the next thing to try.
Six tuning seeds, before the model limited resends, had looked better: a mean of 0.37% against 0.67%. Copies alone, before the moves followed them, took seeds 2 and 4 from 0.76% and 0.54% to 0.43% and 0.15%.

**Real packets.** Fourteen sites in network namespaces, the default policy, and two silent failures 15 s apart, each of the line in use. One run, with three flows of each kind:

| | First failure | Second failure |
|---|--:|--:|
| Longest stall of an interactive TCP session, ms | 173 | 166 |
| Of a download | 292 | 161 |
| Packets that a call lost, of 2,000 | 0 | 0 |

Downloads also stall for 240 to 370 ms between the failures, behind the lines' 200 ms buffers. An earlier build, with a longer resend, stalled them for up to 453 ms at a failure.

**A healthy day** (`veltora --scale 0.03`, seeds 2 and 4, without and with standbys): 2 and 3 moves, 164.0 and 164.4 kbit/s of control traffic, 0.679% and 0.682% of a core, 0.2 and 0.8 MB on metered uplinks.

**The suite**, with 40 gateways and one tuning seed of its 23 families, before the model limited resends: the score of all flows fell from 0.575 to 0.445, and that of critical flows stayed at 0.089.
`hard-failure` fell from 0.74 to 0.35, `second-fault` from 2.8 to 1.6, `triple-failure` from 1.4 to 0.55, and `flapping` from 0.24 to 0.08.
On four seeds of `bufferbloat`, `hidden-policer` and `futile-degradation`, where no path dies, metered data rose from 14 to 20 MB a run, and the critical score by a factor of 1.5 [0.9, 3.1].
In the one run that was examined, the cause was more moves, and not the copies.
With `--hub-load 0` and three seeds, `bufferbloat` has 1.8 times the avoidable time of the suite's previous baseline, and 1.1 times without standbys. The cause was [full buffers that rate control did not notice](false-rate-limits.md).

## Decisions

| Decision | Why |
|---|---|
| A standby is chosen at the suspicion, and not kept for each group | One that is chosen beforehand needs probes and records on a healthy day, and cannot know which of a hub's uplinks will have room. The price is that a branch waits for its hub's notice |
| One end chooses for both | The hub's notice is then the grant, so no request is needed |
| The flows move to the uplink that has their copies | Otherwise the hub counts their load twice, and the move draws again |
| A silent link makes its idle paths suspect too | New flows started on them. The first trunk's p99 fell from 535 to 232 ms, on seed 2 at full size |
| Refused copies keep lower priorities off their uplink, in all shards | The shard that ticked first filled the window. At scale 0.25, the interactive p99 fell from between 420 and 1,710 ms to between 259 and 371 |
| No doubled window for interactive flows | It gained a third on three seeds of four. On the fourth it sent 638 flows to the small trunk, and avoidable time rose from 0.94% to 1.72% |
| The resend reaches back by the standby's round trip at most | On a line with a full buffer, the path's own round trip resent 200 ms of packets that had arrived, ahead of those that had not |

## What the checker found

| Run | Fault | Fix |
|---|---|---|
| Random seed 930005 | An end whose chooser was silent kept its standby, and gave it to later flows (P4) | A standby needs a round trip in the last 9 s |
| Random seed 85 | A notice that was 15 s late made its tunnel look fresh (P4) | That round trip must be one's own |
| Random seed 930084 | A gateway with an old disk copied flows under an old policy | None while catching up |
| `late-hosts` | A reordered notice started an ended episode again with the previous standby (P5) | The newest send time outlasts the episode |
| `bursty-trunk-loss` | The checker's own: it read a standby's mean loss of 3.4%, and so missed that it was in an outage when it was replaced | A loss burst counts as down |

## Not built

Retransmission and parity for loss without a silence, relayed standbys, and the withdrawal of copies. The resend's gain was not measured alone.
