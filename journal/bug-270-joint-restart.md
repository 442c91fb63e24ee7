# Bug 270: a joint upgrade or crash cut allowed connections

**Found by** a tester of the forwarder's fixes (a model). The fix of [bug 6](bug-6-denied-traffic-resumes.md) caused it.

**Symptom.** Under a one-way denial, a connection from port 40000 to 443 passed nothing after both gateways were upgraded together, or crashed 2 s after it opened.

**Cause.** Neither had a record of its initiator, so both directions had to be allowed.

**First fix.** For 130 minutes after any start without a clean stop, the allowed host could resume a connection from a port of 32768 or more to one below. That reopened a case of bug 6.

**Fix.** The file is a log. The first acknowledgment of a handshake wakes the core, which records the connection, and a goroutine appends it at once, with or without a denial.
Before, a write came after up to 10 s under a denial and 10 minutes without one. The guess from ports applies only after an upgrade ([bug 393](bug-393-restart-after-an-upgrade.md)).
With real processes on a loaded machine, 10 of 10 connections from a low port continued although both gateways were killed as soon as `accept` returned.

**Cost.** An append of 41 bytes when a connection opens and another when it ends, as much again for compaction, and one sync a second while a policy denies.
Beside a5dadaf, a connection that predates the upgrade continues under a one-way denial only from a port of 32768 or more to one below; before, any higher client port sufficed.

**Tests.** `TestNewConnectionSurvivesTheCrashOfBothGateways` (IPv4 and IPv6) failed without the fix. `TestConnectionFileHoldsEachChange` covers the log.
The tester's joint upgrade and joint crash pass. The rolling upgrade with a low client port is given up with [bug 58](bug-58-low-client-port.md).
