# Bug 483: the NAT sweep filled an uplink for minutes

**Found by** a tester of the fixes (a model), on real processes, in code that had not been released. A fix of [bug 79](bug-79-admitted-limits.md) caused it.

**How it showed.** A site restarted while the relays and 1,500 sites were unreachable. It offered 2.3 Mbit/s to a 2 Mbit/s uplink, and a call broke its SLA.

**Cause.** Each round was sized to the uplink's capacity, and silent sites are contacted again for 5 minutes.

**Fix.** Only a first round that covers the whole mesh is that large. All others have at most 64 sites, as before.

**Test.** `TestOnlyTheFirstRoundOfASweepIsLarge` failed without the fix.
