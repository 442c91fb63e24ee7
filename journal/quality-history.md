# Quality history

**Problem.** A call that lost 7% and did not move left no log line and no metric, and the event log died with the process.
The limits: 7 days in 100 MB, which is 9.9 KB a minute, on a hub with 12,000 paths too; and no cost to routing.

## Sampling, not hooks

Hooks in the selector would see a breach at once, but only for owned flows that it reviews, and would tie the history to routing's internals.
The recorder instead reads estimates and scans the flow table after a wake-up, in steps of 64 paths or 8,192 flows, one per 50 ms.
Its share of the CPU is then bounded at any size, and a hub samples less often. The price is a resolution of 2 s. Moves and outages come from events, so none is missed.

## What to keep

- **Every flow's open and close** was rejected on paper: at about 40 bytes, the budget holds 4 flows a second, and a long call would have to be searched for hours back.
- **One self-contained record a minute** was built. A flow appears in each minute of its life, so a query reads only its period, and any file can be lost alone.
- **Compression** was not tried. A zstd encoder takes megabytes, and a branch has 20. CBOR arrays of quantized integers give 3 KB a minute at a branch with 40 peers.
- **A ring of bytes** would let one outage on a hub erase the week. A fixed size for each hour, with a reserve for incidents, keeps all 7 days.

## What was wrong at first

| First version | How it showed | Now |
|---|---|---|
| A breach was the plain share of lost packets, as `pathmesh paths` shows it | On a healthy lab of 41 processes, 1,252 of 299,872 flow-seconds were "out of SLA": one lost probe in ten is 10% | Routing's estimate: 0 of 298,427. The routing core was replaced between the two runs; a test on the new core alone gave 58 s in 20 minutes with the plain share, and is within its limit of 0.5% now. |
| Sampling called `ListPaths`, which allocates | A branch had 1.0 to 1.5 MB more PSS than without the recorder | No allocation per path: 0 to 0.4 MB more |
| 8 diagnoses per step, in scan order | With loss on all uplinks, the same first breaches took them all, and the call had no explanation | Separate budgets for critical flows, half of each reserved for first diagnoses |
| Stays were merged by flow and path | A call that returned to a path had overlapping stays | Only consecutive stays merge |
| The fault was local if the uplink's median was affected | At 310 processes, a branch had most peers in its own region, so 10% loss on its trunk left the median at 0.3 to 0.7%, and the answer was "beyond the local uplink" | A second median, over the paths to other regions |
