# The time after a service's failover delay

## The problem

Nearly all avoidable time of critical flows in `main-job` is the dark data center. The metric counts from `failover_delay` after the true onset until both ends use the new site, with no allowance.
The mean flow took about 230 ms of that, and the target of 0.02% needs 105 ms.

A gateway may count the delay only from its first unanswered test of the last path, because an untested path may have delivered until then. Simulated, the parts were:

| Part | ms |
|---|--:|
| Until the flow's path misses a packet | About 80, and up to 750 for a thin flow |
| Until the idle and metered tunnels are tested | 50 |
| A relay reports a leg from before the fault, whose test starts the count again | About 200 more, for a fifth of the flows |
| A round trip to the new site, after the delay | 30 |
| The binding's way to the new site | 15 |

## Options

| Option | Result |
|---|---|
| **Decide one round trip early, and let the move take effect when the delay ends** (`17721094`) | The median fell from 3,177 to 3,148 ms at scale 0.05. Critical time at 3,000 gateways fell from 0.043% to 0.037% |
| Accept a round trip from 200 ms before the decision | The same gain, but a flow then moved to a site that had just stopped. A test showed that, and it was replaced before it landed |
| Test all tunnels as soon as both paths of a pair miss a packet | No gain: the second path is already under test, and becomes suspect only when that is overdue |
| Test all tunnels at the first miss | Not built. It would gain about 50 ms, and probe cellular lines whenever a stream pauses |
| Ignore a reported leg that never answers | Not built. A site whose last line fails just after the others would lose its flows early, against `service_affinity` |

## What stands in the way

The first and the last row of the parts are 95 ms by themselves, which is nearly the target. The rest is the price of proving that no path delivered.

A distant relay is the worst case. With a round trip of 250 ms it reports its legs for 600 ms after the fault, and the count then starts up to a second late: `dark-datacenter` seed 2 has
taken 4.8 s, and had a seventh of that avoidable time after an unrelated change. A leg that stated the time of its last round trip would bound that.

## The bound

At 3,000 gateways, seeds 101, 103 and 105, the mean flow has 190 to 220 ms of this time, and the median 154 to 159. With 101 gateways, 72 of 82 flows lie below 250 ms, nearly all from 120, and the ten that a reported leg delays at 360.
So a leg with the time of its last round trip would at best bring the mean down to the median, which is **0.029%**, and it was not built.

The median cannot reach 105 ms. A count may begin only when a request is under way on every permitted path, relayed ones included, and a flow of 32 kbit/s shows its first miss after 80 to 120 ms.
A search at that first miss would save another 50 ms. But a stream also stops whenever its last flow ends, which for payments is every few seconds, so a healthy day would be full of searches over cellular lines and relays.
