# Packets that proved no delivery postponed a verdict

**Found by** developers (models), in simulated `random` seeds. In both cases `getDeliveryTime` dated the earliest possible onset too late.

| Seed | Failover | Cause | Fix | Test |
|---|--:|---|---|---|
| 400033 | 3.9 s | A flow moved to an idle path that had just failed outbound. The peer, never asked for probes, sent data on it, which counted as delivery for 2.5 s | Data counts only if the peer has announced a probe | `TestDataOfPeerThatAnnouncedNoProbeDoesNotDelayVerdict` |
| 520164 | 3.1 s | A relay released two probes after a pause of 0.4 s. The arrival of the first was dated with the shorter round trip of the second | The longer of the two applies | `TestProbesThatRelayHeldDoNotDelayVerdict` |

Each test failed without its fix, and each seed passes with it.
