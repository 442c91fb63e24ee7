# Checking the upgrade against the real releases

## Problem

The redesign replaced the flow table, its files and the guard. The tests of upgrades ran two sites at a time, the conversion of a pair had
only run in virtual time with this release's code, and no stored file of 0.3's configuration was in the repository.

## Stored data

Each release's own binary ran seven gateways with forwarders, took 41 to 43 edits, drained an uplink and carried a call for a minute.
All were then stopped, and started with this release (`7804aac9` with the founding command).

| Written by | Policies, sites, version and drain | The next edit | Forwarding without a changed setting |
|---|---|---|---|
| 0.1 (`255e171`) | Equal | Acknowledged | No: it has no guard file from which to migrate the LANs, so it needs `lan`. The status says so |
| 0.2 (`a5dadaf`) | Equal, and its quality history is listed | Acknowledged | Yes |
| 0.3 (`ea1317e`) | The same, and the metered bytes continue | Acknowledged | Yes |

Files that those commits wrote stay in the repository, with these tests:

| Release | Files | Test |
|---|---|---|
| 0.1 | Keys, genesis, both logs | `TestLogsOfFirstReleaseOpenWholeAndCountAsReboot` |
| | Drain, pending edit | `TestDrainAndPendingEditOfFirstReleaseStayInEffect` |
| | Lab history | `TestHistoryOfTheFirstReleaseGivesTheSameFigures` |
| 0.2 | Both logs | `TestLogsOfSecondReleaseOpenWholeAndCountAsReboot` |
| | Guard file | `TestGuardFileOfSecondReleaseOpensWhole` |
| | Quality history | `TestQualityHistoryOfSecondReleaseOpensWhole` |
| | Suite result | `TestResultOfSecondReleaseOpensWhole` |
| 0.3 | Logs at feature level 4, version file | `TestLogsOfThirdReleaseOpenWholeAndCountAsReboot` (new) |
| | `replica.position` | `TestPositionOfThirdReleaseOpensWhole` (new) |
| | `metered-usage.json` | `TestUsageOfThirdReleaseOpensWhole` (new) |
| | Flows and connections | `TestConnectionsOfThirdReleaseAreImportedOnce` |

## One site at a time

`TestPairOfPreviousReleaseUpgradesToACluster` runs six gateways of 0.3, of which the two hubs are a pair with BIRD and keepalived as that release's guide has them.
Three TCP connections and six UDP streams last throughout, and an edit follows each step. Real packets, no delay, five cores of a virtual Intel Xeon, one run:

| Step | Longest gap of a stream, ms: hubs first | Hubs last |
|---|--:|--:|
| The pair's first gateway | 431 | 252 |
| Its second | 91 | 13 |
| A branch with flows | 234, 248 | 210, 258 |
| Feature level 5, and the address space that it proposes | 16 | 16 |
| The two edits that form the cluster | 13 | 14 |
| Then a crash of the master (lost packets) | 190 | 150 |

No connection was reset, in that run or in ten more of each order on a busy machine. Nothing had to be fixed.

## The packages

`dpkg` installed 0.3's own package under systemd 252, and then this one (`438a764c`), 0.3's and this one again, beside a call and a TCP connection.
The call paused for 343, 302 and 322 ms, the connection survived, and no packet left in clear. That was one run, with a temporary test.

All 347 commands and flags of 0.3's `pathmesh`, and all 180 of its lab, still exist. No line of its `.proto` files was removed, and no metric that its guide names.

## Repeated at `d02ba40c`

Both orders, `TestUpgradeUnderTrafficResetsNoConnectionAndLiftsNoDenial`, the package `cmd/pathmesh/upgrade` and the packages' sequence (266, 313 and 316 ms) passed again.
Five meshes then shared the five cores. The longest gap was 1.1 s, at the upgrade of the pair's second gateway with the hubs last. The others were under 0.5 s.
