# A flow leaves a site that a relay reaches again

A model found it in simulated `random` seeds (300249). `planSiteChange` does not wait for the first test through a relay that has reported a leg.

Open, no time ([trial fix](bug-16-late-failover.md)): `TestSiteChangeWaitsForFirstTestThroughRelayThatHasReturned`.
