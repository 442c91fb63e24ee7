# Moving a million flows

Target: a hub with 1,000,000 flows over 3,000 peers rebinds its critical flows within 100 ms, in 250 MB, without stalling its probes. The benchmarks put every flow on the failed uplink and make a quarter of them critical. All times are from 32 virtual AMD EPYC cores that other jobs also used.

## The table alone

The wrong guess was that slices of flow pointers would let the processor overlap cache misses, for about 100 ns a flow. It took about 700 ns. The profile pointed to two misses per flow, one in the move and one in the encoder.

`BenchmarkHubFailover/by_tuple`, three alternating runs, time until the critical bindings are encoded:

| Variant | ms |
|---|---|
| Plain loop | 167, 163, 174 |
| Read 64 flows in a short loop before moving them | 105, 58, 167 |
| Encode a group right after moving it | 137, 157, 159 |
| Both (kept) | 68, 45, 79 |

## With the selector

`BenchmarkHubLosesUplink` runs 3,001 complete gateway cores in virtual time and measures the hub's real processing time, without sockets. It showed that the selector did not use the bulk move at all: its first verdict respects the dwell time, so it moved flows one by one, in a single wake-up. `MoveMovable` gives that case the bounded path.

| Selector | Critical flows, ms | Longest wake-up, ms |
|---|---|---|
| One `Move` per flow | 153, 128, 175 | 153, 128, 175 |
| `MoveMovable`, other priorities limited per tick | 91, 94, 103 | 32, 47, 48 |
| `MoveMovable` with no such limit (one run, at a load average above 300) | 114 | 96 |

In the last run the verdict's wake-up, which ranks paths for every group, took 40 ms, and the table's following wake-ups took 2 to 3 ms each.

## Memory

A flow is one 112-byte allocation. A million take 175 MB of live heap, or 262 MB with tuples. A gateway process that was filled through the API peaked at 408 to 434 MB, because the collector lets the heap double. Meeting 250 MB would take pointer-free arrays outside the Go heap, which was not tried.
