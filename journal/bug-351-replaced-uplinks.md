# Bug 351: empty replicas ignore sites on replaced uplinks

**Found by** a tester of the recent fixes (a model).

**Symptom.** After the uplinks of the replicas, or of all branches, had been replaced, five empty replicas acknowledged a second version 2 while the branches sent to them.

**Cause.** The fix of bug 259 ignored every packet of a known site on an unknown uplink, because a site that is cut off sends those too.

**Fix.** A flag in the handshake says that its sender runs version 1. At version 1, a replica takes any other initiation on an unknown uplink as evidence, and a packet of an unknown session delays the formation.
The previous release never sets the flag, and never tries an uplink that its version lacks.

**Tests.** `TestKnownSiteOnUplinkOfLaterVersionStopsEdits`. `TestKnownSiteOnUnknownUplinkStopsNoEdit` used a site at version 2 in place of a trial, which is this bug; it now runs a real trial.
Seen to fail with the fix disabled.
