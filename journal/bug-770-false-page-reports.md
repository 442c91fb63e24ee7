# Bug 770: three false reports on the live page

**Found by** a trial of the pages (by a model), with thirteen real gateways.

| Report | Cause | Fix |
|---|---|---|
| Two outages of 25 s showed as one of 118 s | A fallback path is probed only while the others are down, and the chart ran an outage on to the next measurement | An outage ends at a gap in the samples. The table counts the same outages |
| "8 of 12 peers reachable" after an uplink failed | Up to eight other sites are asked on that uplink alone before it counts as down, and each became a peer without a live path | A site that is only tested counts as a peer only if it has answered |
| A path stayed `alive` for 8 to 12 s after its peer was cut off | A path leaves that state only when a test fails. None begins on a path that is measured on demand, or on an idle one while either host runs late | A path that has been silent for 3 s is reported as `unknown` |

The third did not recur in 3 tries with real processes, nor in 36 in virtual time that copied the trial's steps. The two causes come from reading the code; each gives the symptom in a test.
Routing is unchanged, because it demands a recent round trip anyway. An uplink's count of live paths still uses the detector's state, because the choice of a source address reads it.

**Tests.** `TestPageShowsNoOutageOverTimeThatWasNotMeasured` runs in Chromium. The page prints the other two values as the gateway gives them, so
`TestSitesThatOnlyConfirmAFailureAreNoUnreachablePeers` and `TestNoPathToASilentPeerIsReportedAlive` run in virtual time. Both failed before.
