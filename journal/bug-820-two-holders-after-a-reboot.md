# Bug 820: after a reboot, a flow may resume at a pair's former gateway

**Found by** a review of the tests that path groups replaced (a model).

**How it shows.** A flow changes from one gateway of a pair to the other. Within a minute, while both still have it in a group, the other end's gateway reboots, and its host sends first.
The flow resumes at whichever gateway answers the query last, until the pair's host sends.

**Cause.** Release 0.3 had the site on disk. An answer says that a site holds the flow, but not when it last sent.

**Open.** An answer could carry the age of the local host's last packet, for which a connection has no field. A restart without a reboot keeps the site.

**Test.** `TestRebootedGatewayWhoseHostSendsFirstSelectsTheSiteThatLastSent` has the expected failure.
