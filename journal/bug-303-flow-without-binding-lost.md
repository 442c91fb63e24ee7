# Bug 303: a restart lost a flow whose binding never arrived

**Found by** a tester of the routing core (a model) as a lead, and confirmed in virtual time.

**How it showed.** A flow was placed, its site was cut off before the binding arrived, and the owner restarted. The flow did not return.

**Cause.** The binding was the only copy of a flow outside its owner's memory.

**Fix.** The summary in the runtime directory holds the restore records of up to 4,096 flows whose first binding is overdue. Once their site has returned its own records, the owner restores
the others through the guard. That costs a write every 290 ms while such flows exist.

**Second fix.** That left a reboot, a restart within 0.7 s of the placement, and flows beyond that number. A flow now stays pending until its record is synced to `flows.log`, an append-only file,
and is then decided again, so that P3 and P4 hold when it starts. If that decision names another site, it waits again. If it only names another path, a crash during the next write restores the flow on the logged one,
as its first change, with a full dwell time.

Two designs were rejected on paper. Syncing the summary would rewrite 4 bytes for every open tuple at each placement. Holding only the API's answers would delay the moves behind them, and miss the forwarder's flows.

**Cost.** Each placement, and so the first packet of a forwarded flow, waits for one synced write, at most 250 ms. Writes are shared, so a gateway makes at most one per new flow and three more a second. That wears flash storage.

**Given up: an isolated gateway that loses its disk, or reboots after it failed or stalled.** An isolated gateway must place flows on the default path (P4), and a failing disk must not stop routing. Such a flow then exists nowhere but in the process,
and the next one starts in the same state as if it had never been opened.

**Given up: the same for a gateway that is not isolated.** Only the flow's site can then hold it, so the placement would have to wait for the binding's acknowledgement.
That failed (the commit "Try placing a flow only once its site has acknowledged the binding", and its revert). Every open took another round trip, and 8 of the gateway's 266 tests failed. Three of them show the cost on slow paths:

| Test | Result |
|---|---|
| `TestOpenEndsInTimeIfItsSiteReturnsOnSlowPaths` | No decision within the open's deadline |
| `TestFirstFlowIsPlacedOnSlowPath` | A flow to a reachable site was refused as `unreachable` |
| `TestFirstFlowWaitsForAVerySlowDefaultPath` | The flow took a later `default_path` entry |

Two more require an open without any wait, one opens a tuple at both ends at once and was left with no flow at one of them, and two were not traced. This is no proof: a wait that ends at the deadline would protect the flows on fast paths, still at a round trip each.

**A crash while the disk fails or stalls** is covered by a second copy of the log in the runtime directory, which has its own writer and is awaited too. A start prefers it.
**Cost:** the log's size in memory. `TestRuntimeCopyOutlastsACrashWhileTheDiskFails` fails without it. The simulator has no such copy.

**Test.** `TestFlowWhoseBindingWasLostOutlastsARestart` was an expected failure before the first fix, and `TestEveryPlacedFlowOutlastsARestart` fails without the second.
`TestFlowWhoseBindingWasLostOutlastsALostDisk` and `TestFlowPlacedOnAStalledDiskOutlastsAReboot` are the expected failures.

**Ended with [path groups](path-groups.md).** A flow outlasts a crash without its remote site or a disk. The contract no longer keeps IDs across a reboot.
