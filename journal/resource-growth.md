# Growth in the soak

**Problem.** In the 45-minute soak (300 processes, 1.5 edits a second), the replicas' disks grew from 1.1 to 2.6 MB, two
heap goals by 11 and 21 MB, and the hubs' resident memory from 46 to 58 MB.

## Evidence

Heap profiles of a replica that was never killed, in an accelerated audit of 25 real processes (7.5 edits a second;
3 minutes each without, with and without faults). Its live heap grew from 7.4 to 13.6 MiB, and the heap goal is twice that.

| Growth | Cause | Change |
|---|---|---|
| 3.1 MB | `cbor.Marshal` returns its buffer to a `sync.Pool` at any size. A checkpoint grows one to the size of the whole state, and heartbeats then keep it from being collected. The pool has one for each of a hub's four processors | Encode into the result's own buffer |
| 1.3 MB, and most of the remainder | Decoded edits: the history, and a fixed 256 KiB for deltas | Compress the history |
| 0.8 MB | A flow stream kept the message storage of its largest response | A separate pool for large responses, which empties when they stop |

The routing core was measured in virtual time, with 300 gateways under similar faults, by summing everything reachable from one gateway:

| | Before the faults | During | 7 minutes after |
|---|---|---|---|
| Data center and replica | 5.9 MB | 8.1 MB | 7.4 MB, about half of the growth from edits |
| Relay | 2.7 MB | 4.7 MB | 3.2 MB |

Sessions and relayed streams are released. What stays is bounded by the peer count: spare capacity of sample windows (0.4 MB),
cached estimates (0.2 MB) and retransmission queues (0.2 MB). The guess that sample windows were the main cause was wrong.

## The history

| Option | Disk per edit | Live heap per edit | |
|---|---|---|---|
| As released | 635 bytes | 815 bytes | |
| **DEFLATE in blocks of 64 KiB** | 146 bytes | 244 bytes | The floor is the signature and the content digest, 96 bytes |
| A lower cap | | | Not built: it would shorten the documented history and retry window |
| Compress only the file | | | Not built: every checkpoint would compress up to 24 MiB ahead of the next Raft write |

A replica therefore still grows until its caps, by about 0.4 MB of disk over the soak's last 30 minutes. That is the promised data.

With these changes the accelerated audit (3,495 edits, usage compared over 1 minute) passed all 125 resource checks. The hubs' mean heap goal went
from 12.4 to 13.1 MB and their resident memory from 38.8 to 41.4 MB. The minimum heap goal of 10 MiB ([edit-cost.md](edit-cost.md))
hides growth of a live heap below 5 MiB from that check, so `TestEditAddsLittleToDiskAndMemory` measures the live heap itself.

## What the faults leave behind

A later soak failed: one relay grew from 35.5 to 46.6 MB, against a limit of 46.5, and every hub that survived the faults grew about as much.
Heap profiles of hubs among 300 processes, and their `smaps_rollup`, showed two causes.

**Live heap**, 2 to 3 MB, which the heap goal doubles. No part dominates:

| Part | Size | Change |
|---|---|---|
| The event log, as decoded messages | 0.3 to 0.75 MB | Keep the encoding: 0.12 MB on a relay |
| Sample windows, which shrank only at a third of their capacity | 0.2 to 0.5 MB, and 1 MB during faults | Shrink at about 1.7 times the length |
| A relay's maps of forwarded messages | 0.15 MB | Rebuild a map when it has halved. Doing so at every expiry made that pass three to four times slower |
| Recent edits, replay bitmaps | 0.4 MB | None: the first are capped, and the second end with their session |

**Huge pages.** Resident memory also rose *after* the faults, in steps of 2 to 4 MB, while the heap was constant. The runtime
releases free pages, and `khugepaged` then makes a whole huge page resident again around any live object. The runtime
takes those pages as released, so it never releases them again. Huge pages are now allowed only up to the heap goal.

Resident memory in shortened soaks (6 minutes of faults), before the faults and 4 minutes after, in 1,000 KiB. Single runs:

| | Data center | Relay | Relay without huge pages |
|---|---|---|---|
| With the smaller live heap | 43.0 to 53.4 | 43.1 to 52.7, profiled | 34.7 to 39.9 |
| And the limit on huge pages | 41.6 to 48.5 | 38.0 to 43.2 | 34.5 to 38.5 |

In the full soak, with both, the three hubs that were never killed went from 41.3 to 46.0 MB (before: 40.3 to 52.4), and the relay that
had failed from 37.2 to 41.5. Streamed opens, which gain most from huge pages, did not change: medians of 324,000 and 329,000
a second by tuple, and 470,000 and 447,000 by policy, with overlapping ranges in six alternating runs. One run with the limit peaked at 561 MB, against 403 to 445 in the others.

Two mistakes cost time. The soak takes no samples during its faults, so what looked like one early step was 15 minutes of
growth. And writing a heap profile every 30 s added 2 MB of its own, as much as the effect.
