# Traffic classes and ECN

The outer header copies the DSCP and the ECN field, but a path had one counter and unmarked probes. Real packets, one run each, before and after build A:

| The carrier | Before | After |
|---|---|---|
| Serves EF ahead of a standing queue | The call's path reads 116 ms | 0.3 ms |
| Drops 10% of all but EF | It reads 7.5% loss | 0% |
| Drops AF21 for 8 s | That flow loses 8 s, and an unmarked one beside it 4 s | 1.0 s, and nothing |
| Sets CE on every packet | 513 of 513 packets lost | None |

## Decisions

- **The class is in the counter's upper six bits.** Another header byte would have made a relayed copy exceed PPPoE's MTU over IPv6. The price is a key rotation after 2²⁵ packets of one stream.
- **A dropped DSCP is cleared, and its flow stays.** Moving helps no site with one uplink. The receiver answers from the time of each class's last packet, not from
  what arrived since the previous query: a draining queue delivers two queries together, and a call would then lose its mark just when it needs it.
- **CE on a Not-ECT packet is ignored**, although RFC 6040 drops it. The outer field was sent as Not-ECT, so no queue can have set it.
- **A denied or duplicate packet counts as delivered.** Otherwise any host could make a path look lossy, or fail it.

## Which class the probes measure

Marking probes as the tunnel's calls hid the best-effort queue from all other flows. Simulated, 101 gateways, `priority-queue` with steady calls, about 530 calls; one or two seeds.
Calls were out of SLA for under 0.001% of their time in every variant.

| Probes | Goodput | Moves of calls |
|---|--:|--:|
| Unmarked | 99.2%, 99.3% | 109, 94 |
| Marked | 62.9% | 23 |
| Marked, and the other classes' extra delay and loss count as queue growth | 95.8%, 92.9% | 12, 2 |
| Nearly that, and flows leave such a queue as fast as a breach (not committed) | 95.4%, 91.9% | 12, 2 |

The third keeps calls in the queue that their owner pays for. The remaining loss of goodput is probably the capacity that they then keep.
A path still has one estimate: a tunnel without a call is judged by best-effort probes, and beside a call, other flows' SLAs are judged by the call's class.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
