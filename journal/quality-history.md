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

## Flows with copies, and flows without packets

**Problem.** With real packets and 10% loss on a call's first path, the call lost none of 789 round trips, and the history said "out of SLA for 8s".
A fleet query counted 100 closed connections as flows for a minute (`TestHistorySaysWhatCopiesHid` and `TestClosedConnectionsAreNotCountedAsFlows`, on release 0.2).

| Question | Chosen | Rejected, and why |
|---|---|---|
| What did a flow with copies get? | Both paths' estimates combined: the product of the losses, or the smaller one if they share an uplink | The duplicate filter's count for each flow: exact, but it covers one direction, and only the built-in forwarder has it. Not built. The choice misses copies that the sender's own budget dropped |
| When does a flow stop counting? | The forwarder marks it finished or silent, and its lease stays | A shorter lease after a FIN: a half-closed connection would lose its verdict and its service's site |
| Does a silent flow suffer? | Only while its path is down | Never: a stalled TCP connection is silent because of the outage |
| How do records gain fields? | A reader pads short arrays | A new frame marker: two decoders for one appended field |

Two reasons were wrong as well. "Had moved" with no move listed came from a new second path, which starts the dwell time; those are now listed.
"Beyond the local uplink" probably came from a median over idle paths, whose 20 probes miss a 5% loss a third of the time. It now needs pooled packets that should have lost five.
The first version pooled one 10 s window, and a quiet site could then never locate a remote loss. The evidence now accumulates over the breach.

## Cost in release 0.2

A branch writes about 30 MB a week. With real processes on 32 shared virtual AMD EPYC cores, recording added 0.4 MB to a branch (`pathmesh-lab up --scale 0.01`),
up to 10 MB to a hub with 3,000 peers (`go test -run - -bench 'BenchmarkHub$' ./cmd/pathmesh`), and at most 1% of a core to either.
A query of 24 hours of full files takes up to 2.3 s (`go test -bench . ./internal/server/history`).
