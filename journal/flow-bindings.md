# Replicating bindings

## Problem

The remote site must mirror the owner's path within 1 s plus a round trip, over a channel that loses, reorders, duplicates and holds messages for 40 s. A branch can spend under 5 kbit/s on it, and a hub must move a million flows at once.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The transport's reliable messages | They give up after a few seconds and are unordered, so the table would still need its own retries and ordering |
| An ordered log per peer | A healed partition replays obsolete moves and closed flows, and one lost close blocks an urgent move |
| An epoch and an acknowledgement per flow, with tombstones that expire by time | Acknowledgements are as large as moves. Any tombstone lifetime is a guess at the maximum delay, and 60 s at 200,000 closes/s is 12 million tombstones |
| Drop every message older than the newest seen, with no tombstones | Jitter permutes a burst, and only about 5 of 100 randomly ordered messages are each the newest so far |
| Replicate groups, so that a failover is one record per group | The API needs an event per flow anyway, and a record that differs only in its ID already takes 2 to 4 bytes |
| **A sequence number per message, which carries current state** | Chosen |

Two header fields remove the guesses. The *floor* is the oldest message that the owner still tracks: the receiver drops anything older, so a tombstone lasts exactly until the floor passes it, and a close with nothing else in flight needs none. The *base* marks a full resend, which lets an owner discard its closes after a long silence without leaking bindings.

Expiring a binding is safe whenever the owner holds the flow as unacknowledged, because every record is complete. All receiver timeouts rely on that one rule.

## Cost

A flow with an IPv4 tuple takes 4 packets and 303 bytes with all headers (bind, close and two acknowledgements). At a Veltora branch's 1.2 outbound and 0.53 inbound flows per second that is 4.2 kbit/s (`TestBranchBindingTrafficIsUnder5Kbit`, virtual time). Headers are 240 of the 303 bytes, so a smaller encoding would gain little.

## Restart and dwell

Hand-back alone leaves a race. After a restart the forwarder sees a live connection's next packet, the probe reply can beat the hand-back, and the tuple is placed anew: a path change inside the dwell time or, for a service, a different site. So for 30 s after a start, the first flow with a tuple waits until the destination's sites confirm that they have nothing to hand back, for at most 1 s. That costs one round trip per peer.

## What the random schedules found

`FuzzRandomSchedule` passed its first 20 seeds. More seeds found three cases of one kind, in which a stale binding lasted for minutes. Each is kept in `testdata`.

1. The owner gave up on a silent peer while it had no live flow there, so no message carried the new base.
2. The first fix sent the base for only 3 more minutes, on the wrong guess that the receiver's 5-minute timeout would cover the rest. A receiver paused for longer read an old binding from its socket buffer and started a new timeout. The owner now offers the base every 30 s until it is acknowledged.
3. A restored flow was closed and its close discarded by a resync, and handed-back bindings were exempt from the base. They now expire 10 s after the hand-back is acknowledged.

After these fixes, 10,000 consecutive seeds passed. No seed broke the dwell time or left a live flow without its binding.

The schedules missed one fault, because their network always reports a restart. With real processes, an owner that restarted during a partition was never contacted again by a site that only held its bindings. That site now sends keepalives while it has no live path to the owner.

## What the black-box audit found

Twelve seeds with 300 real processes reported 31 symmetry violations, and 20 dwell violations whose move was not a failover.

| Count | Cause | Change |
|---|---|---|
| 7 dwell | The owner crashed after a move, and the hand-back of the previous path carried no dwell time | A restored flow starts a full dwell time |
| 2 dwell | A service flow had failed over, both of its ends restarted, and its previous site handed it back | The same |
| 11 dwell | A service flow had failed over, its previous site had missed the close, and that site's hand-back came first | Site epochs, and the same full dwell time |
| 15 symmetry | The audit ordered a flow's events by receipt, so it still expected a path that the flow had left | None in the gateway |
| 16 symmetry | Bindings were late while the whole lab was: the median delay over all sites was 168 to 691 ms, against 17 to 50 ms before the faults | None. The delays match the emulator's backlog limit of 250 ms, above which it drops packets, but the records have no drop counts |

**Dwell time.** Handing back the remaining time was exact only for delivered moves. Writing moves to disk was rejected on paper, because it delays a failover. The full dwell time keeps a restored flow on a degraded path for up to 30 s, and it removed two fields from the wire format. `FuzzRandomSchedule` could not see the fault, because it forgot move times at a restart. It now keeps them.

**Site epochs.** A binding now counts its flow's moves between sites, in a byte that fits the 112-byte `Flow`. Restoring the first hand-back and correcting it later would be two path changes, so the owner waits for all sites of the service. If one is silent, that delays the restoration by 1 s.

Examining the late bindings exposed two more faults that need no overload:

- **The first timeout had no upper bound.** It used the latest round trip of the control path, which may be a 3 s unmetered path while the flow uses a fast cellular one. The round trip of the flow's own path was rejected too: it can be outdated, and above 2 s a single loss still exceeds P6. The cap is 700 ms. In virtual time, one binding takes 2 packets up to a round trip of 600 ms, 10 at 900 ms and 36 at 3 s.
- **A restarted gateway sent its handshake once per received packet.** One lost handshake packet delayed the bindings until the owner's next probe, a second later. The transport now retries twice. With 40% of 162 simulated sites restarted and 2% loss at small offices, four seeds had 6 violations before and none after.

One of the 16 was a flow placed during a partition, whose binding arrived 3.4 s after the heal. Eighteen simulated isolations of one site among 310 did not reproduce it.

## Peers without a live path

Seeds 140, 245 and 401 of the simulated `random` scenario missed P6 by 81, 21 and 25 ms. In each, the owner had no live path to the destination and waited for the next probe, which a failed path gets once a second. In 140 and 401 the destination had restarted. All bindings were acknowledged, so the owner sent nothing else, and the handshake and the binding took another 2.5 round trips. In 245 a partition had healed, and five consecutive retransmissions took a path that still delivered nothing, because they rotate over a message's flows and not over distinct paths. The owner now sends an empty update every 300 ms on each path that carries a flow to such a peer, and retransmits on the path that is acknowledged. Copying whole retransmissions to all paths was rejected on paper, because each has up to 1,200 bytes. The time from the end of the fault to the binding fell from 1.29, 1.18 and 1.25 s to 0.74, 0.29 and 0.82 s. By calculation, a restart can still miss P6 if the round trip exceeds about 400 ms.
