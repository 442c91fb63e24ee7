# Bug 461: a restarted hub that was short of CPU time got its bindings late

**Found by** a reviewer (a model), in the run of `TestBusyHubWithOneCoreDrainsItsBacklog`, which judged only the backlog.

**How it showed.** 48 violations of P6 when that test was written, and 2 at ce5ce90, by 100 and 235 ms.

**Cause.** The hub answered every peer's first packet with an initiation, because the budget of 1,500 a second does not bind on a slow core. The key exchanges built a backlog of 700 ms, and a binding
that did not follow the first response crossed it twice. Physics does not force that: the key exchanges take about 0.7 s, and P6's second starts with the hub's first packet to each peer, or after 2 s.

**Fix.** For 1.8 s after its start, a hub contacts no further peer while its backlog exceeds 100 ms. And the bindings of other paths fill the last update that follows a response.
**Cost:** such a hub reaches some peers later, within those 1.8 s, and gets some bindings twice.

| The restart alone, simulated, 125 gateways | Violations of P6 on seeds 1, 2, 3 | Peak backlog (ms) |
|---|---|---|
| Unchanged | 2, 2, 0 | 661 to 714 |
| The bindings of other paths alone | 2, 1, 0 | 705 to 736 |
| Both | 0, 0, 0 | 311 to 376 |
| The deferral alone | 0, 0, not run | 287, 362 |

The deferral landed alone at first, and a later change of timing made one binding 24 ms late. It was a relay's, which the hub contacts at its start, and whose budget of early messages the relayed packets had used up.
With both parts, seeds 1, 2, 3 and 5 pass, and seeds 1, 2 and 4 pass with a fifth more load.

**Test.** `TestBusyHubWithOneCoreDrainsItsBacklog` now judges every promise, and its run had the 2 violations without the fix. `TestRestartedHubContactsNoPeerBehindABacklog` and `TestBindingsOfOtherPathsFillTheLastEarlyUpdate` check the limits.
