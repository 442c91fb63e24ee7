# Runs at full size

## The questions

One machine with 32 cores holds about 850 real gateways, and one simulation of 10,000. These questions need more.

| Question | Smallest cluster that answers it |
|---|---|
| Do 3,000 real processes keep the promises through `main-job-busy`, `herd` and `split`? The [last runs](hub-threads.md) broke them, or had no verdict | 70 machines of 8 cores. With 48, too many hosts were late |
| Does the lab judge a run in which real machines are destroyed, cut off and powered down? | A dozen machines, as a rehearsal for the next row |
| Does `combined-faults` keep the promises on 1,000 machines, with such faults? | 1,000 machines, most with one core, once |
| Do 10,000 simulated gateways keep the promises through `main-job`, `futile-search` and `peering-failure`? | One machine for each run |
