# What an edit and a start cost a branch

**Problem.** All gateways apply an edit at the same moment, so with 3,000 on one host each millisecond per edit is 3 core-seconds.

`perf` on 608 real processes, on 22 of 32 shared virtual AMD EPYC cores, for 31 s from a cold start with 24 edits. One run each, in
milliseconds per branch. The first run was not valid (a flow event was 1.7 s late), so it serves only as a profile.

| Item | Before | After | Change |
|---|---|---|---|
| Runtime marker | 15.6 | 1.2 | Overwritten through an open descriptor. Creating and renaming a file was slow because the lab's runtime directory is on ext4; a tmpfs gains less |
| Signatures | 9.1 | 6.7 | The certified digest authenticates the result of a single edit, so its operator's signature was not checked again. Reverted: a copy with a bad signature would be stored, and spoil every later delta that contains it |
| Version log | 7.8 | 6.0 | One `O_DSYNC` write into zero padding, which changes no metadata. About 1.5 of each figure is creating the file |
| Decoding and applying | 6.0 | 5.2 | The list of recent edits is appended to, not copied. Mostly noise at 24 edits; the list reaches about 700 |
| Log lines | 2.5 | 1.2 | None |
| The runtime's monitor thread | 12.5 | 6.3 | Fewer blocking system calls and collections |
| Garbage collection | 8.5 | 0.05 | A minimum heap goal of 10 MiB. Mean PSS 7.7 and 7.6 MB; maximum 10.3 and 13.4 MB |
| Background scavenger | 0.07 | 0.01 | None. It was wrongly suspected |

The first five rows come to 1.7 ms per edit before and 0.85 ms after, or 0.95 ms with that check restored.

The first in-place marker was extended before it was written. A review found that a kill in between leaves zeros, which are
the predecessor checksum of a new log, and would prove its first record alone.

The padding needs no new format, because readers already accepted trailing zeros. The first rule for `vouch` was that only
zeros may follow the record at which parsing stops. It erred both ways: an append that lacked only its first sector counted as
corrupt, and a flipped bit in the data of the last synced record did not, so vouching dropped that record. A damaged record now
counts as torn only if it is truncated or has a sector of zeros, and no record follows it. A synced sector that later reads as
zeros can give the same bytes. Telling those apart needs a commit record, and so a second sync for each append; that was not built.
Commit `517740f` also accepted data behind a zeroed header. A review showed that one lost sector then drops four synced records
unnoticed, so that case is refused again: a refusal costs only time.

A fixed `GOGC=250` gives the same minimum, but lets a hub's heap reach 3.5 times its live size. So the percentage is set again after each collection.

Not built: batch verification of the three replica signatures. It would save an estimated 0.1 ms, with cryptography from outside the standard library.

## Start

A branch with 3,000 sites and 200 policies took 38 ms of CPU and 2,390 page faults until it was started, and takes 33 ms and 1,770 with
the minimum heap goal and huge pages (medians of 40 alternating starts). The rest is flat: the genesis file 34% (policies 13, sites 10,
indexes 6), package initializers of libraries 12%, API descriptors 4%, the Ed25519 base point table 3%. Version queries add about 1 ms.

| Tried | Result |
|---|---|
| Reading the genesis file into a buffer of its size | 120 fewer page faults and no measurable time. Reverted |
| Reusing the `expr` parser | Valid expressions then failed with a syntax error. Reverted |
