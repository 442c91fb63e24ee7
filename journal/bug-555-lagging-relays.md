# Bug 555: versions were late behind relays that could not apply them

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** Healthy branches got an edit after 27 to 37 s instead of 3 s. Their home relays had read-only disks, or ran release 0.2 after the feature level rose.

**Cause.** Any probe of a home relay counted as proof that it would push the next version, so only the rejoin query, every 2 minutes, found it.

**Fix.** A relay announces a signed version that it failed to apply, and answers the pull with a failure, so its sites ask the replicas.
A home relay no longer counts if it holds an older version than the site, or runs an earlier release and is no replica. The site then polls a replica, as it does without a relay.

**Cost.** While all of its home relays run an earlier release and are no replicas, an upgraded site sends a replica one query a second.

**A disk that hangs** reports no failure, and blocks the executor that verifies updates. The storage monitor already tells a write that has hung for 2 s from a long computation.
While one hangs, a relay announces the version that a replica has stated, and fails the pulls, so its sites ask the replicas and random sites, and pull from any that has it.
The first version after the hang is about 2 s late, and later ones are not. That version is unverified, so only a replica's word counts, and it is forgotten when the write ends.
A timeout on the update was rejected: a large one also takes long, and would send every site to the replicas.

**Tests.** `TestVersionsPassRelaysThatCannotStoreThem` and `TestVersionsPassRelaysOfThePreviousRelease` failed without the fix, and the script passes.
`TestVersionsPassRelaysWhoseDisksHang` was the expected failure.
