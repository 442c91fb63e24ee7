# Bug 431: an idle connection that a service's host had opened was reset

**Found by** a tester of the forwarder (a model).

**How it showed.** After 70 s of silence the branch's host sent first, and its segment went to the service's other site, in 4 of 4 runs.

**Cause.** Only a connection *to* a service had the long idle timeout. This one's flow expired after 60 s, and the branch placed a new one freely.

**Fix.** A connection from a service with several sites has the long timeout too. If its flow is gone anyway, as after a restart of both gateways, the branch sends to the recorded initiator's site,
until that is unreachable or has left the service.

**Cost.** Those flows stay longer in both tables. If that site is dead, the first segment waits until it counts as unreachable.

**Tests.** `TestIdleConnectionFromAServiceKeepsItsFlow` and `TestConnectionFromAServiceReturnsToItsSiteWithoutAFlow` failed without the fix. The script passes.
