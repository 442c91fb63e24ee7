# A failover exceeds 3 s

Testers of routing and an audit (models) found it. Partly fixed: [the deadline](failover-deadline.md) and [offers](offers.md) address a dying target, pauses and congestion. Their tests were not run again without those fixes.

| Open fault | Cause | Expected failure |
|---|---|---|
| A region edit (4.9 to 5.4 s on real processes). No time | `Shard.SetConfig` discards the detector. Keeping it if the uplinks are the same passed the test | `TestRegionEditsDoNotRestartFailureDetection` |
| A relay's pause. No time | `getVerdictDeadline` takes the released packets for a second queue. Excluding a relayed path that is down passed the test | `TestFailureDuringPauseOfRelayIsLeftInTime` |
| Packets in flight | The owner receives the same with and without the failure | `TestFailureBehindLongDelayIsExpectedToMissFailover` |

The trial fixes of the region edit and of bugs 240 to 242 together passed 11 of 18 violating seeds, but `make suite-check` failed with them (`cellular-failover`, 2.92 times the baseline). The cause was not isolated, so none is in the tree.
