# Bug 321: a first flow passes over a slow default path

**Found by** a developer (a model), when [the lab's checker](bug-28-checker-exemptions.md) lost its exemption for it. In virtual time, a first flow took broadband after 750 ms although the private line answered in 920 ms.

**Cause.** A tunnel that has never answered is down after two guessed timeouts of 300 ms, and the flow then stopped waiting for it.

**Fix.** Until its answer arrives, a slow tunnel and a dead one look the same. So the flow waits for 2.5 s after the first answer, the longest round trip that P3 accepts, and keeps testing the preferred tunnels.
It waits only about 1 s for an uplink that is known to have been silent for 2.5 s, unless the whole site has just returned.

**Cost.** The first flow to a site across a failed trunk, or between two symmetric NATs, waits up to 2.9 s. It was 1.15 s in release 0.2. Flows that arrive after the first answer do not wait.

**Tests.** `TestFirstFlowWaitsASecondForItsDefaultPath` and `TestFirstFlowWaitsForAVerySlowDefaultPath` failed without the fix. `TestFirstFlowWaitsForADefaultPathThatBecameSlowDuringAnOutage` failed without its last condition.

**Given up: a preferred tunnel that cannot answer within 2.9 s of the request,** as when a slow one waits for a handshake through a relay. If that tunnel is dead, `availability` demands a path 3 s and four round trips
after the request, on an alternative whose round trip may be near 0. If it is slow, the default order demands a longer wait. Both look the same until it answers.
The commit "Wait 2.5 s for a preferred default path" had no such limit, and broke `availability` in 3 of 102 random seeds (745054, 745058 and 745075).
`TestFirstFlowIsExpectedToPassOverADefaultPathThatAnswersTooLate` is the expected failure.

Random seeds show two more forms ([bug 457](bug-457-untraced-seeds.md)). The site returns late in the flow's wait, and the preferred tunnel is slow; a relay that the search has not reached may have delivered since the request.
Or two tunnels recover just before the wait ends, and only the later entry answers in time. `TestFlowThatWaitsForItsSiteIsExpectedToPassOverASlowDefaultPath` and
`TestFirstFlowIsExpectedToPassOverADefaultPathThatHasJustRecovered` are their expected failures.

**A regression.** For 30 s after a start, a flow with a tuple also waits 1 s for a silent site of its service, and that began only after the new wait (random seed 745216). The two now run together.
`TestFirstTupleAfterRestartIsPlacedInTimeBesideASilentSite` failed without that.

**Closed.** The cut-off at 2.9 s is gone, and the check of `availability` yields: see [one rule for the default order](default-order.md).
