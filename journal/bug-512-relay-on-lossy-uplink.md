# Bug 512: new flows take a relay over the same lossy uplink

**Found by** a tester (a model), on real processes. Release 0.2 has it too.

**How it showed.** With 2% loss on its only uplink, up to 40% of a site's new flows took a relay. They later return to the tunnel, which costs a move and starts a dwell time.

**Causes.** A placement ranks a relayed path on two samples, which can show less loss than the tunnel has. And it waits only 150 ms for the test of a suspect tunnel, however slow that is.
`explain` also gives no note for a tunnel that ranks lower because of a recent outage.

Those are the smaller part. In virtual time, 24 runs opened 200 flows each over one uplink with 2% loss, with and without a loss limit and with up to 150 ms of added delay. Of about 1,260 placements on a relay,
9% rested on fewer than six samples and 3% on a tunnel under test. In the others, the relayed path had more samples, typically 10 to 60, and had lost fewer packets by chance.

**Fix.** For a new flow, a relayed path ranks behind a tunnel on one of its uplinks that is no slower, unless the loss is blamed on transit, or the relayed path has escaped three losses that the lower bound of the tunnel's predicts.
A flow also waits up to 700 ms for the test of a suspect tunnel before it takes a relay.

| Of 200 new flows over one uplink with 2% loss, in virtual time | With a loss limit | Without |
|---|--:|--:|
| Before | 89 | 58 |
| Predicting from the tunnel's mean loss | 44 | 2 |
| From its lower bound | 3 | 2 |

The feared cost on a lossy core did not show. Five families of loss, with 40 gateways and four seeds, had 1.01 times the avoidable time, and four of them exactly the same.

**Tests.** `TestNewFlowsAvoidRelaysOverTheOnlyLossyUplink` and `TestNewFlowTakesARelayOnlyIfItAvoidsTheTunnelsFault`.
