# Bug 220: hubs behind NATs cannot be edited

**Found by** a tester of the unreleased changes (a model).

**Symptom.** With `nat: true` and a working endpoint on all hubs, every change of a replica or relay was refused.

**Cause.** The proof of reachability demanded a public end for each tunnel.

**Fix.** Two unmetered replicas that are both heard from their inventory endpoints count too, because each probes the other after a restart.

**Tests.** `TestReplicasBehindNATWithWorkingEndpointsCanBeEdited`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
