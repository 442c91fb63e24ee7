# Bug 504: first flows waited 2.6 s for a remote uplink that had long been down

**Found by** a tester of the fixes (a model), on real processes, in code that had not been released. The fix of [bug 321](bug-321-slow-default-path.md) caused it.

**How it showed.** A pair's switchover paused a stream to such a branch for 2.5 to 2.8 s, and every first connection to it waited as long.

**Cause.** A flow waits for an uplink that has been silent for under 2.5 s. A report has no age, so that counted from when it was first heard, which for a new peer is now.

**Fix.** An uplink that is down in a peer's first report has long been down. To make that true, a site omits a younger suspicion until it has completed a round trip with the receiver. The wait is now 0.8 s, simulated.
A site of the second release omits nothing, so a first flow may pass over its uplink within 2.5 s of a rise in delay.

**Tests.** `TestFirstFlowDoesNotWaitForARemoteUplinkThatHasLongBeenDown` failed without the fix, and `TestFirstFlowWaitsForARemoteUplinkThatHasJustBecomeSlow` without its second part.
