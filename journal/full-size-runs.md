# Runs at full size

## The questions

One machine with 32 cores holds about 850 real gateways, and one simulation of 10,000. These questions need more.

| Question | Smallest cluster that answers it |
|---|---|
| Do 3,000 real processes keep the promises through `main-job-busy`, `herd` and `split`? The [last runs](hub-threads.md) broke them, or had no verdict | 70 machines of 8 cores. With 48, too many hosts were late |
| Does the lab judge a run in which real machines are destroyed, cut off and powered down? | A dozen machines, as a rehearsal for the next row |
| Does `combined-faults` keep the promises on 1,000 machines, with such faults? | 1,000 machines, most with one core, once |
| Do 10,000 simulated gateways keep the promises through `main-job`, `futile-search` and `peering-failure`? | One machine for each run |
| What does each change to routing gain alone at 3,000 simulated gateways, and what are the published figures of one commit? Together those runs take over 100 core-hours | One machine of 8 cores for each run or two |
| Do real hubs still bind flows late after the fixes of that, in `main-job-busy` and in `combined-faults` with failing machines? | 70 to 100 machines of 8 cores; then as many small machines as can be had, once |

## The runs

All have 3,000 real processes on shared virtual machines, and seed 101 unless stated. None was valid. Each set of machines was borrowed anew, so the rows differ in their hardware too.

| Machines | Scenario | Commit | Result |
|--:|---|---|---|
| 70 | `main-job-busy` | `02b7d828` | 115,662 violations of P6, 33,939 of P5, 14 of `failover` and 28 of `availability` |
| 70 | `herd` | `02b7d828` | Conclusive, no violation. Recovery from the degraded trunk: 785 ms, p99 2,267 |
| 70 | `split` | `02b7d828` | Conclusive, no violation |
| 70 | `main-job-busy`, seed 103, under a profiler | `02b7d828` | 588,434 of P6, 19,286 of P5, 19 of `failover`, 786 of `availability`, and one each of P3 and P4. Those two were not traced |
| 70 | `main-job-busy` | `b0ed05d6` | No verdict. The emulators were late from the start, probably because the branches could use the lab's CPUs. That change was reverted |
| 70 | `main-job` | `31e2c612` | Conclusive, no violation; see [where the time goes](where-the-time-goes.md) |
| 70 | `main-job-busy` | `31e2c612` | Did not start: the other hosts joined while host 0 still judged the previous run, and were refused |
| 70 | `main-job-busy` | `75b40fb4` | 8,812 of P6 and 2 of P5. Not conclusive: 49,276 checks of P6 and 59,650 of `availability` were undecided on saturated hosts |
| 12 | `combined-faults` at a twentieth of the size, with four faults of machines | `02b7d828` | Conclusive, no violation |
| 500 | `combined-faults`, with ten faults of machines | `31e2c612` | 108 of P5, [through faults of the lab](host-faults.md#500-machines), and 2 of P6. Not conclusive |
| 500 | The same | `91bb7703` | 726 of P6 and 54 of P5. Not conclusive: 3% of the checks of P6 after the split healed were undecided |

A request for 1,000 machines was refused, with a limit of 500. Both runs on 500 recognised the ten faults and no other, and kept all 41 acknowledged edits.

Between the first and the last `main-job-busy`, hubs began to relay on all shards, and the model stopped charging repair's markers for each flow. Their gains were not measured apart, and the machines differed.

**The second run on 500 machines was not traced, and its history was not kept.** The first violations of P6 are new flows that `dc-midwest` bound after about 2 s, and the first of P5 are on paths to it.
That hub used 1.7 cores, with a backlog of up to 644 ms, against 1.9 cores and 74 ms in the first run. So its machine may have been slower, but the promises hold on slow machines too.

## Simulations of 10,000

Three runs on machines with 8 cores and 32 GB gave no result: two reached their memory limit just after the first fault, and the third was stopped with them.
On 32 cores and 64 GB, `peering-failure` at `44684a10` had no violation. It took 14 minutes and kept 15 cores busy. Its flows recovered in 0.3 to 1 s, but the slowest 1% took up to 18 s, and 2.6% of all flow time was avoidable.

## The final design

3,000 real processes and seed 101. A short CPU test chose the second set's 80 machines from 90, because a few slow ones had spoiled the first set's `main-job-busy`.

| Machines | Scenario | Commit | Result |
|--:|---|---|---|
| 90 | `main-job` | `025ef7e9` | Conclusive, no violation, not valid. Medians of 125 and 364 ms, p99 344 and 2,026; 0.30% avoidable |
| 90 | `main-job-busy` | `025ef7e9` | No violation, but not conclusive: 254,211 checks of P6 were undecided, and some machines stalled for seconds. 4.6% avoidable |
| 80 | `main-job` | `93f540f6` | **Valid**, no violation; see [where the time goes](where-the-time-goes.md#the-final-design) |
| 80 | `main-job-busy` | `93f540f6` | 180,212 violations of P6, 18 of `availability` and 2 of P5. Not conclusive; see [the trace](hub-threads.md#the-last-run-of-main-job-busy) |
| 80 | `split` | `93f540f6` | No violation. Not conclusive, because two checks of P6 were undecided. A link was overloaded for 18.9 s, and for 17.9 s in the simulator |
| 80 | `herd` | `93f540f6` | Conclusive, no violation, not valid. Recovery in 1,072 ms, p99 5,583; overload of 1.6 s |
| 80 | `main-job`, five more times, in [three builds](late-counters.md#with-3000-real-processes) | | No violation, but none was valid or conclusive. In one, the gateways were replaced by a later build as it started |
| 500 | `combined-faults`, with three machines cut off, four powered down (one a replica's) and three destroyed | `b0301ecb` | **Conclusive, no violation**, and all 41 acknowledged edits kept. The lab recognised the ten faults and no other. The busiest hub's backlog peaked at 66 ms, [down from 644](hub-threads.md#the-lab-took-the-hubs-cores) |

The last runs of `main-job` overlapped with 54 machines that simulated the published figures, which may be why they were later.
Those simulations ran in shards with different lists of scenarios, from a build without version stamps. So the list and the commit were written into each result's header before rendering.

## What stands in the way

- No more than 500 machines were available.
- Shared machines are rarely on time: of the runs on this page, one was valid.
- With 1.4 million flows a branch takes 4% to 5% of a core, so the branches saturate their machines, and the busiest hub [reports its flows late](hub-threads.md#the-last-run-of-main-job-busy).
  The simulated `main-job-busy` had 334,964 violations of P6 at `a7bce1ad`, and [has none now](many-flows.md).
- A real recovery takes more than 1.5 times the simulator's, because of [late counters](late-counters.md).
