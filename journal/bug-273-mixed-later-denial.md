# Bug 273: beside a5dadaf, a new one-way denial ends an allowed connection

**Found by** a tester of the forwarder's fixes (a model).

**Symptom.** A server sends first after 66 s of silence, and a denial of its prefix is added later. With a5dadaf at either end, the connection stops.

**Cause.** By reading, the gateway of a5dadaf takes the server for the initiator, and denies the connection by itself.

**Open.** No fix was tried: each end judges alone, so the old gateway's verdict should stand whatever the new one does. Two upgraded gateways pass.
No test in the repository shows it.
