# Bug 11: an inventory edit pinned a flow to a dead link

**Found by.** A design review (a model), in virtual time.

**How it showed.** After an edit of a region, 32 of 200 trials left a critical flow on a dead uplink, and one of 200 panicked.

**Cause.** The edit replaced the monitor of the path. Steering did not set the flow rate of the new one, so the prober deleted it as idle while steering kept the pointer.

**Fix.** Commit 5ccd30b: `attachMonitor` sets the rate whenever the monitor changes. It costs nothing.

**Test.** `TestCriticalFlowsFailOverAfterAnEditRedefinesTheirPaths`. It passes without that condition, because a region edit now keeps the monitor.
An edit still replaces one if it gives an uplink's index to another uplink and changes the path's attributes. `TestCriticalFlowFailsOverAfterEditReplacesItsMonitor` does that,
and demands that the new monitor carries flows as soon as the version applies. It fails on its first seed with the condition removed.
