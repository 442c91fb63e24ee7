# A flow leaves a site that a relay reaches again

A model found it in simulated `random` seeds (300249). `planSiteChange` does not wait for the first test through a relay that has reported a leg.

Fixed. The change of site now waits up to 0.7 s after such a report, unless `failover_delay` is under 1 s. The test was an expected failure before: `TestSiteChangeWaitsForFirstTestThroughRelayThatHasReturned`.
