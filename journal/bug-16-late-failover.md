# A failover exceeds 3 s

Testers of routing and an audit (models) found it. [The deadline](failover-deadline.md) and [offers](offers.md) address a dying target, pauses and congestion. Their tests were not run again without those fixes.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A region edit (4.9 to 5.4 s on real processes) | `Shard.SetConfig` discarded the detector | It keeps the detector if the uplinks are the same. The tester's script now measures 2.0 to 2.2 s, like its control | `TestRegionEditsDoNotRestartFailureDetection` |
| A relay's pause | `getVerdictDeadline` took the released packets for a second queue | A relayed path that is down already is excluded | `TestFailureDuringPauseOfRelayIsLeftInTime` |

Both tests were expected failures before. The fixes were first tried in 1ec06c3, and reverted for lack of time. This file used to blame them for a failure
of `make suite-check` (`cellular-failover`, 2.92 times the baseline). That was wrong: the same check failed with the same figure without them.

## Packets in flight

Open: `TestFailureBehindLongDelayIsExpectedToMissFailover`.
