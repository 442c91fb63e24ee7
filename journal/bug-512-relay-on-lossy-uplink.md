# Bug 512: new flows take a relay over the same lossy uplink (open, no time)

**Found by** a tester (a model), on real processes. The second release has it too.

**How it showed.** With 2% loss on its only uplink, up to 40% of a site's new flows took a relay. They later return to the tunnel, which costs a move and starts a dwell time.

**Causes.** A placement ranks a relayed path on two samples, which can show less loss than the tunnel has. And it waits only 150 ms for the test of a suspect tunnel, however slow that is.
`explain` also gives no note for a tunnel that ranks lower because of a recent outage.

Those are the smaller part. In virtual time, 24 runs opened 200 flows each over one uplink with 2% loss, with and without a loss limit and with up to 150 ms of added delay. Of about 1,260 placements on a relay,
9% rested on fewer than six samples and 3% on a tunnel under test. In the others, the relayed path had more samples, typically 10 to 60, and had lost fewer packets by chance.

**Not tried.** So demanding six samples and waiting for the tunnel's timeout would not be enough. A relayed path would have to show that it lacks the tunnel's loss, as it must for existing flows.
That keeps new flows on a tunnel through a lossy core for longer, which needs a comparison with the suite.

**Test.** `TestNewFlowIsExpectedToTakeARelayOverTheSameLossyUplink` is the expected failure of the first two causes.
