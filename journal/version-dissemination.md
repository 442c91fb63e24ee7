# Spreading and confirming versions

**Problem.** Reach 3,000 gateways in 500 ms at p99, with almost no idle traffic, and one transfer each after a split.

**Push over the existing tunnels.** A random overlay of degree 6 needs six or seven hops and standing sessions,
many through NAT. It was not built: every site already probes two home relays, and relays probe the replicas, so
that tree has two hops and no idle cost. Replicas exchange signatures all-to-all, so each is a root. Simulated at
3,000 gateways, p99 is 55 ms. Random neighbors are only the fallback of a gateway that hears no relay.

**Announce what exceeds a packet.** After a split, a push from the home relay would race with a pull from another
peer. Only one-packet updates are pushed, and a gateway has one pull in flight.

**Deltas.** An update is 719 bytes, against a 377 kB snapshot for 3,000 sites. Verifying and applying it takes
0.38 ms on a loaded machine, and runs on the executor so that a long delta cannot stall probing.

## Confirmation after an old or empty disk

The fallback described here was later [removed](lost-data.md).

The first rule accepted any proven replica, or three confirmed peers. But a proven replica can lag. So the first choice
is a Raft `ReadIndex`, which is exact; queries share one round trip, and a simulated cold start of 3,000 is confirmed
within 90 ms of the first gateway. The first rule's sources are the fallback, and give no assurance for 2 s after a
start or a stall.

The fallback first began after 1 s. With version order checked across rollbacks, 1 random schedule in 600 (seed 187)
then confirmed a wiped gateway on version 45 during an election, although it had applied 48. Now the fallback
begins after 2 s, all five replicas are asked before it, and it waits while any peer is known to be ahead. The three
were added together, so their separate gains are not known. The cost is one more second before a rebooted gateway
routes while the replicas have no quorum. A gateway that is cut off with only lagging sources remains a limit.

Seed 337 shows that limit: a rolled-back gateway hears one proven replica and nobody else, and is confirmed on
version 17 after it had applied 21. P2 names a proven replica as sufficient, so the test exempts exactly this case:
no quorum answered, and no site reported a higher version. Staying provisional instead would route on the same
version, but say so.
