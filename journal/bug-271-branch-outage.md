# Bug 271: a branch's own outage reset connections from a service

**Found by** a tester of the forwarder's fixes (a model). The fix of [bug 60](bug-60-lost-owner.md) caused it.

**Symptom.** After a branch's outage of 5.5 s or more, its replies went to the service's other site, whose host reset the connections.

**Cause.** The branch took its own isolation for the loss of every owner, and returned to a binding only at the next sweep.

**Fix.** An owner's silence counts only if a relay or another site of the service has answered during it, and replies return as soon as the owner does.
A `failover_delay` below 1 s has no time for that condition, and is meant for sites that can replace each other.

**Tests.** `TestLocalOutageIsNoLossOfAnOwner` failed without the fix.
