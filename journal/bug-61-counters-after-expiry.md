# Bug 61: loss was invisible after one end's sessions expired

**Found by** a tester of the transport (a model).

**Symptom.** After a one-way outage of 375 s, 10% loss read as 0.1%, and the flow stayed.

**Cause.** That end deleted its counters and numbered from 0. The other took those packets for late ones.

**Fix.** The counters are kept until the peer restarts. That costs the state of each former peer's paths. A gateway of a5dadaf still forgets its own.

**Tests.** `TestCountersShowLossAfterTheSessionsOfOneEndExpired` failed without the fix.
In the tester's script the flow now moves after 3 to 4 s, with 9.4% and 10.5% loss shown.
