# Bug 504: first flows waited 2.6 s for a remote uplink that had long been down (fixed in part)

**Found by** a tester of the fixes (a model), on real processes, in code that had not been released. The fix of [bug 321](bug-321-slow-default-path.md) caused it.

**How it showed.** A pair's switchover paused a stream to such a branch for 2.5 to 2.8 s, and every first connection to it waited as long.

**Cause.** A flow waits for an uplink that has been silent for under 2.5 s. A report has no age, so that counted from when it was first heard, which for a new peer is now.

**Fix.** An uplink that is down in a peer's first report has long been down. To make that true, a site omits a younger suspicion until it has completed a round trip with the receiver. The wait is now 0.8 s, simulated.
A site of release 0.2 omits nothing, so a first flow may pass over its uplink within 2.5 s of a rise in delay.

**Given up: the rest of the pause.** On real processes it is now 0.87 s. Release 0.2 had 0.71 s, and the guide promises 330 ms and a few round trips, so the tester's script still fails.
The flow waits for one test of the dead tunnel, because that uplink may just have been repaired. `TestFirstFlowIsExpectedToWaitForOneTestOfADeadUplink` is the expected failure.

No fix can keep P4, for which the flow is new at that gateway. In one execution the uplink is dead, and the flow must take another path within 330 ms and a few of its round trips. In the other, it was repaired just before the request,
with a delay that exceeds that time, and the flow must take it. No packet has crossed it by then in either. `TestFirstFlowWaitsForASlowRemoteUplinkThatHasJustBeenRepaired` plays a repair with 550 ms of delay in one direction.
The present wait honors such a repair at a round trip of 700 ms, and not at 820 ms.

**Tests.** `TestFirstFlowDoesNotWaitForARemoteUplinkThatHasLongBeenDown` failed without the fix, and `TestFirstFlowWaitsForARemoteUplinkThatHasJustBecomeSlow` without its second part.
