# Bug 88: CI failed by chance

**Found by** CI, and traced by a tester of intermittent failures (a model). [Real-time tests](real-time-tests.md) has the earlier attempts.

| Test | Cause | Fix |
|---|---|---|
| `TestIdleConnectionsOfOneHostBlockNoOtherHost` | [Bug 66](bug-66-new-flow-backlog.md) | In the gateway. Under the tester's stress, none of 400 connections fails |
| `TestLossReadsItsTrueRate` | [Bug 97](bug-97-displayed-loss.md) | In the gateway |
| `TestDataCenterSurvivesLossOfGatewayOrItsPort`, `TestStuckWatchersShareOneMemoryLimit`, `TestPingAndCurl` | Bugs 24, 82 and 98 | In the gateway |
| `TestLocalRouteWithinARemotePrefix` | [A leak](guard-filter.md#a-crash-just-after-an-edit) | In the gateway |
| `TestBudgetOfZeroAppliesToPoliciesThatAlwaysHaveCopies` | A flow to an unmeasured site rightly took its default path, which was metered, and the test counted its packets as copies | The test's policy has an unmetered default path |

At most five meshes now run at once, so no two flooded ones do.

## The short suite

`make suite-check` failed at 0abf5e0: `cellular-failover` had 2.97 times the baseline's avoidable critical time, against a limit of 2.44.
In seed 4, two flows to a service had started at the other data center. That breaks their latency limit over cellular, and they stayed there for the 35 s of the outage.

This outcome flips with any change of timing, also before these fixes. Avoidable critical time of that seed, in percent, simulated:

| `--hub-load` | 2700 | 2800 | 2900 | 3000 | 3100 | 3200 | 3300 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1d05c86 | 0.18 | 0.22 | 0.21 | 0.22 | 0.80 | 1.32 | 0.20 |
| dee478c | 0.19 | 0.20 | 0.21 | 1.39 | 0.73 | 1.41 | 3.12 |

The check was also wrong: 5ccd30b had slowed the suite's hubs, but kept a baseline that was measured without that. bec63b1 compared only a run without hub load, which a
review (a model) judged less strict. Now the loaded run is compared too, with the same seeds and limits, against a second baseline that was measured with hub load at 1d05c86.
The outlier was a fault of the product: [bug 320](bug-320-farther-data-center.md). With its fix, the loaded scores are 1.01 and 1.05 times that baseline's. Three seeds remain too few to exclude such an outlier.

## Later failures of the real-time tests

| Test | Seen | Cause |
|---|---|---|
| `TestFloodOfOneHostBlocksNoOtherHost` | At 7fe77fb | [Bug 445](bug-445-record-wait-backlog.md), fixed in the gateway |
| `TestLargeTransferIsNotDoubled` | In about 1 of 200 runs on overloaded cores | The test's packets queued behind its SYN, which another goroutine was still releasing, and it read the counters too early. Its fixture now waits for that release |
| `TestTransfersDoNotFailOverFromATrunkThatShrinks` | Once, at 7fe77fb | Inferred: the wait for a queue counted from an old round trip. 3308f88 changed that |
| `TestDataCenterSurvivesLossOfGatewayOrItsPort` | Once, at 10866f1, at a load average of 90 | The backup saw its address 1.5 s late. Other tests' namespaces probably held the kernel's lock; that is not proven |

Both were then run under stress on five cores of a machine whose load average was about 50 to 130 (real packets):

| Test | Stress | Result |
|---|---|---|
| The trunk | Six meshes at once, half of them with each program | 1 of 24 failed before 3308f88, with a failover from the trunk. 0 of 24 failed at e3eb180. That fits the inferred cause, but is too few to prove it |
| The data center | Five busy loops, and other tests' namespaces | 0 of 28 cases failed at 467b19f |

Beside the latter, a request that takes the kernel's lock waited over 1 s on 18 occasions in 13 minutes, and up to 3.2 s. In the first 24 cases none of those met a master's fault.
The longest outage, 690 ms against a usual 340 ms, met waits of about 0.35 s. keepalived needs that lock to move the address, so the gateway cannot avoid it.

The last two causes are not certain, so this bug stays open. A chance failure cannot be an expected failure.
