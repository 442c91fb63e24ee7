# Bug 1020: a relayed path that briefly outlasts the tunnels does not prolong the failover delay

**Found by** random seed 3000569. A hub's broadband failed, and 0.43 s later the hub was cut off altogether. In between, a relay still reached its private line. The flows left 2.68 s after the second fault.

**Cause.** The failover delay counts from the first unanswered test, or from a relay's last report of a leg. A relay that is first asked after the second fault reports none, and does not say since when.

**Fixed in part.** While the flow's local uplink is silent, the delay does not start, for up to 1 s: the search must first reach the relays on another uplink. `dark-datacenter` is unchanged by that.

**What stands in the way.** Nothing shows that a relayed path has *not* delivered, except asking every relay.

| Option | Result, simulated with `dark-datacenter --scale 0.03 --hub-load 3000 --seed 2` |
|---|---|
| As it is | Recovery p50 3,168 ms; 0.023% of critical time is avoidable |
| The commit "Try counting the failover delay from the first query of a relay" | 3,393 ms and 0.044%, and the seed still fails, because the first relay need not be the one with the leg |
| Assume for 1 s that a relay delivers | Not run. It holds by construction, and by the row above would cost about 0.8 s at every failure of a data center |
| A relay reports since when its legs have been silent | Not built. It would cost nothing there, but needs a new field, and covers only the relays that are asked |

**Tests.** `TestFailureOfTheLocalUplinkDoesNotStartTheFailoverDelay` fails without the fix. `TestRelayedPathThatBrieflyOutlastsTheTunnelsIsExpectedToGoUnnoticed` is the expected failure.
