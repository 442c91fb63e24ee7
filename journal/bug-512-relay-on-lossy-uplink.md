# Bug 512: new flows take a relay over the same lossy uplink (open, no time)

**Found by** a tester (a model), on real processes. The second release has it too.

**How it showed.** With 2% loss on its only uplink, up to 40% of a site's new flows took a relay. They later return to the tunnel, which costs a move and starts a dwell time.

**Causes.** A placement ranks a relayed path on two samples, which can show less loss than the tunnel has. And it waits only 150 ms for the test of a suspect tunnel, however slow that is.
`explain` also gives no note for a tunnel that ranks lower because of a recent outage.

**Not tried.** A placement could demand the samples that existing flows do, and wait for the tunnel's timeout. Both change the suite's figures, which there was no time to measure.

**Test.** `TestNewFlowIsExpectedToTakeARelayOverTheSameLossyUplink` is the expected failure of both causes.
