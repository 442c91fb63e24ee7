# Bug 470: a restoration changed its service's site before the failover delay

**Found by** the audit of 300 real processes.

**How it showed.** An owner restarted while its flow's uplink had 6 s of delay. The site answered on cellular and then paused. After 2 s of silence, the flow was restored at another site.

**Cause.** A restoration that is a decision waits 2.5 s for the flow's own path. The failover delay counted from the start of that wait, although the site answered during it.

**Fix.** The owner probes the site during the wait, and the delay counts from when a path was last live.

**Test.** `TestHeldRestorationCountsTheFailoverDelayFromTheLastAnswer` fails without the fix.
