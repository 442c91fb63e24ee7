# Bug 820: after a reboot, a flow resumed at a cluster's former member

**Found by** a review of the tests that path groups replaced (a model).

**How it showed.** A flow changes from one gateway of a site to another. Within a minute, while both still have it in a group, the other end's gateway reboots, and its host sends first.
The flow resumed at whichever gateway answered the query last, until the site's host sent. That is a return to an earlier path within the dwell time.

**Cause.** Release 0.3 had the site on disk. An answer said that a site holds the flow, but not when it last had a packet.

**First response.** With clusters either member delivers to the host, so the test was changed to accept both. That asserted less than its predecessor, and left the change of path.

**Fix.** An answer carries the seconds since the connection's last packet, which the connection table already had for its expiry. Among the members of one cluster, the most recent wins.
Between different sites the age decides nothing, because a server that a flow has left may keep retransmitting. A change within about a second of the last packet can still be misjudged.

**Test.** `TestRebootedGatewayWhoseHostSendsFirstSelectsTheMemberThatLastSent` failed before the fix.
