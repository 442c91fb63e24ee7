# The threads of a real hub

## The question

With 3,000 real processes, `dc-midwest` [stays 0.8 s behind](real-processes-after-bounded-search.md) after its trunk fails, on a machine with idle cores.
Which thread is the limit, and what does it do? The simulator charges neither locks nor computation, and one machine holds under 900 processes, so this takes 48 machines with 8 cores.

## Method

`pathmesh-lab run SCENARIO --seed 102 --hosts FILE --allow-late-hosts`, real processes on virtual machines with 8 cores, whose traffic crosses user-space tunnels. The hubs ran a throwaway patch that wrote CPU profiles
and, each second, for how long the core had kept the shards locked. **No run was valid, so all times are upper bounds**, and those of a run with violations only show where to look.

## Recording a move copied every path

In the first run, on 48 machines, the core of `dc-midwest` kept its four shards stopped for 570 to 770 ms of each second, for six seconds after its trunk failed. It collected garbage eight times a second instead of once.
Three fifths of its time went to the event log. For each move, that describes the old and the new path through `ListPaths`, which first joined the shards' lists of all paths and then used the list of one site.
A branch has one shard, which needs no copy, and the simulator has no event log. So neither could show it. `pathmesh peers` on a hub had the same cost for each peer.

The guess had been that a hub's discards and its peers' verdicts sustain each other. They only amplified this. `0fc38379` makes the list an iterator.

| `main-job`, 3,000 processes | `b4ecc8ed`, 48 machines | `b4ecc8ed`, 70 | `0fc38379`, the same 70 |
|---|--:|--:|--:|
| Violations | 279 | 0, conclusive | 0, conclusive |
| The shards' stop in the worst second after the fault, ms | 769 | 571 | 121 |
| The longest wait of an urgent packet then, ms | 950 | 131 | 15 |
| Busiest trunk: recovery of all flows, p50 / p99 in ms | 1,128 / 11,997 | 1,049 / 5,549 | 629 / 2,392 |
| First trunk | 681 / 1,592 | 595 / 1,175 | 646 / 1,546 |
| Avoidable time, all / critical | 1.28% / 0.67% | 0.60% / 0.19% | 0.38% / 0.19% |

The 70 machines were faster, and each had the 50 branches that the manual allows, where the 48 had 79. So the end of the violations is theirs, and the last two columns show what the fix gains. Each is one run.

## The lock outlasted its use

`main-job-busy` at `0fc38379`, on the 70 machines, had 67,357 violations. The core kept the shards stopped for 600 to 790 ms of every second, on a healthy network too.
It needed them for under a tenth of that. But its first lock, for one of the hub's own flows, lasted to the end of the wake-up, through the sums of every path's flows (54% of the core's time) and the records of inbound flows (28%).

Path groups make both cheaper. The hold now also ends after 64 tasks, sums or flow events that took no lock, and the core's pause follows the time for which it stopped the shards, not that of its wake-up.
