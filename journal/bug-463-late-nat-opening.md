# Bug 463: a site opened its NAT to an owner too late for a failover

**Found by** the lab's checker, in `random` seed 520254.

**How it showed.** The only tunnel left led into the destination's NAT, and the owner reached no relay. The failover took 3.2 to 3.5 s.

**Cause.** The destination opens its NATs unasked once no path to the owner is alive. An idle tunnel seemed alive for 2.9 s, until its probe was missed.

**Fix.** It also does so 700 ms after the path with flows fell silent, if no path to that owner has completed a round trip since. **Cost:** those few packets on a metered uplink are sent in shorter outages too.

**Test.** `TestTargetOpensItsNATBeforeItsIdleTunnelsTimeOut` failed without the fix.
