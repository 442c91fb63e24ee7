# Bug 920: a site that fails just after a reboot loses its tuples early

**Found by** random seed 1000074. A gateway returned from a reboot, and a service's site paused 0.25 s later, before any round trip. Its reopened tuples went to another site after 2.8 s, when that site had been silent for 2.55 s and not for 3.

**Cause.** The wait counts from the first query, because the gateway has never heard the site. A site that answered nothing may have been reachable for as long as a handshake takes.

**Why it stays.** A new tuple looks the same as a forgotten one, and `availability` demands its decision 3 s and four round trips after the request. In one execution the site has long been dead and the tuple is new.
In the other it dies 0.25 s after the start and holds the tuple. The gateway sees the same in both. Waiting longer would delay every tuple in the common case, to postpone a reset by a fraction of a second in the rare one.

**Test.** `TestSiteThatFailsJustAfterARebootKeepsItsTupleForTheFailoverDelay` is the expected failure.

**Closed.** The wait now covers the whole failover delay, and the check of `availability` yields: see [one rule for the default order](default-order.md).
