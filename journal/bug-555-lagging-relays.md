# Bug 555: versions were late behind relays that could not apply them

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** Healthy branches got an edit after 27 to 37 s instead of 3 s. Their home relays had read-only disks, or ran the second release after the feature level rose.

**Cause.** Any probe of a home relay counted as proof that it would push the next version, so only the rejoin query, every 2 minutes, found it.

**Fix.** A relay announces a signed version that it failed to apply, and answers the pull with a failure, so its sites ask the replicas.
A home relay no longer counts if it holds an older version than the site, or runs an earlier release and is no replica. The site then polls a replica, as it does without a relay.

**Cost.** While all of its home relays run an earlier release and are no replicas, an upgraded site sends a replica one query a second.

**Open, no time.** A relay whose disk hangs reports no failure, so the first version after that waits for the rejoin query. A timeout was not tried: a large update also takes long, and would send every site to the replicas.

**Tests.** `TestVersionsPassRelaysThatCannotStoreThem` and `TestVersionsPassRelaysOfThePreviousRelease` failed without the fix, and the script passes.
`TestVersionsAreExpectedToWaitForRelaysWhoseDisksHang` is the expected failure.
