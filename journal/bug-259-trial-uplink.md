# Bug 259: a cut-off branch stops a new mesh

**Found by** a tester of the recent fixes (a model).

**Symptom.** A branch with an extra uplink in its settings kept the replicas from forming a group, or from taking the first edit.

**Cause.** It offered that uplink on unused indexes (bug 38), and the replicas took the rejected packets as evidence of a later version (bug 30).

**Fix.** A handshake [states whether its sender runs version 1](bug-351-replaced-uplinks.md), and then is no evidence. Ignoring all packets on unknown uplinks, the first fix, reopened a part of bug 30.

**Tests.** `TestKnownSiteOnUnknownUplinkStopsNoEdit`.
Seen to fail with the fix disabled.
