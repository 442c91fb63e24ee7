# Bug 1060: a shared service's own flow hides a client's with the same tuple

**Found by** [the check of combined faults](audit.md#combined-faults-with-real-packets), which uses the same tuples in every segment. After a member of a cluster rebooted,
the service's reply was the first packet of a default-segment flow at the next member, and the equal flow of the segment `cards` stopped.

**Cause.** A client's connection has its segment's conntrack zone only in the original direction, because the masqueraded replies arrive without one.
The kernel compares zones by the direction of the entry that it finds. So the client's packet also matches the *reply* tuple of a connection in the default zone.
It then is no packet of a shared connection, and the filter drops it.

| Option, none built | Cost |
|---|---|
| Do not track the service's flows within its own segment | An operator's stateful firewall drops their replies |
| Give those flows a zone in both directions | Port forwarding to the service breaks, because its first packet has another destination |

Both cost more than the bug, which needs equal addresses and ports in two segments. `TestSharedServiceAnswersATupleThatItUsesInItsOwnSegment` is the expected failure.
