# Bug 62: a restart cut a connection's idle timeout to 30 s

**Found by** a tester of the forwarder (a model).

**Symptom.** 20 of 20 idle connections to a service were reset at its other site.

**Cause.** Every restored flow got 30 s, and the forwarder renews only flows with packets.

**Fix.** The binding has a flag for the long timeout. Giving that to every restored TCP flow would keep closed connections for 130 minutes. A peer of a5dadaf ignores the
flag, so the fix needs both ends.

**Tests.** `TestOnlyALongLivedFlowOutlastsSilenceAfterARestart` failed without the fix. In the script, 0 of 20 are reset.
