# Four exemptions that weaken the promises

A review (a model) found them. No fix was tried, and the arguments have had no independent check.

| Case | Argument | Expected failure |
|---|---|---|
| A slow alternative | Open, no time. The move waits for a round trip that began after the suspicion | `TestFailoverToSlowPathIsExpectedToExceedThreeSeconds` |
| A short return of a site | A return between two probes looks like none. That bounds only returns below the probe interval, not 1 s | `TestShortReturnOfServiceSiteIsExpectedToGoUnnoticed` |
| Growth during a pause | An outbound delay that grew to 4 s and an outbound failure look the same for 3 s. One forbids a move and the other demands it. Smaller growth is open | `TestRoundTripThatGrowsDuringPauseIsExpectedToOverrideDwellTime` |
| A path that only the peer applied | Not examined | None |
