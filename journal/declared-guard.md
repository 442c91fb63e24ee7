# A guard that is declared, not inferred

## The problem

The guard inferred which interfaces were uplinks, trusted the rest, and listed each prefix that it knew. About 47 bugs came from that inference, and bugs
[531](bug-531-carrier-stays-a-lan.md) and [532](bug-532-second-transit-link.md) proved that no inference can be right. With default settings, release 0.3 leaked in these tests, which now pass:

| Case | Cleartext packets in 0.3 | Test |
|---|--:|---|
| An interface that the settings do not name has a route into a remote prefix | 212 | `TestUndeclaredInterfaceIsUntrusted` |
| A prefix is added while the gateway is stopped | 220 | `TestPrefixThatIsAddedWhileTheGatewayIsStoppedIsGuarded` |
| A lease overlaps a remote prefix | 3 | `TestLeaseThatOverlapsARemotePrefixLeaksNothing` |
| `nft flush ruleset` beside another program's rule | 530 | `TestFlushedRulesetOpensNoGap` |

Importing a planned site also cut off its service over MPLS. And each edit rebuilt all of the kernel's state: [performance](../docs/performance.md#a-large-inventory) has the figures.

## Decisions

**The address space stands for its prefixes.** Two designs were compared by reasoning, and only the second was built.

| Option | Consequence |
|---|---|
| Keep every prefix in the guard, with deltas of routes, sets and an append-only file | A boot and a restart still install 300,000 routes, and three mechanisms need deltas |
| **List a prefix only where it overlaps something else that the host routes** | A branch's guard has a dozen entries, and most edits change none |

The main table's routes for routing daemons are the only part that grows. They follow the edit as deltas, after it has applied. A socket filter drops their notifications.

**The first version still listed every prefix at a hub with a default route**, because the mesh reaches that hub's public address, and the filter passes replies from it.
That cost 8.1 s an edit, of which reading the sets back was a third: the kernel's dump is quadratic. A dynamic set of the addresses that sent a request from outside the mesh replaced it: 11 ms.
The price: under a source rule for that address, the hub's replies to the mesh are dropped. Taking remote prefixes out of the filter at a hub with a summary then left
a summary that equals the address space out of the filter altogether. An old test caught that before it was merged.

**A second table with an owner**, instead of the flags owner and persist on the one table. Persist needs Linux 6.9, 0.3 could not replace such a table, and `guard install` could not touch it.
With either, `nft` cannot load a saved ruleset that contains the table. Holding the copy only while a foreign rule is seen would avoid that, but is inference again.

**The table is compared, not replaced,** after another program's change. That a firewall has passed packets is remembered until the rules of its own hook change.

**One rule for each range** of the address space sends all local prefixes to the main table. A LAN route under a hub's default route needs only a throw route.

**A planned site adds no route.** In the address space it is already guarded, in `unguarded_prefixes` it keeps its service, and a prefix that was guarded stays so.
A hazard on import was the alternative, but it would not have kept the service.

**The guard file keeps format 1**, with added fields, so that going back needs no conversion. The absence of `lan_source` marks a file of 0.3 and starts the migration.

**A removed package** leaves a copy of the program and the unit. Saving the kernel's state as text would need `nft` and `ip`, which the package does not depend on.

The limit of 2²⁸ packets per key was reported as ignoring large packets. It does not: `keyUsageUnit` counts each 2 KiB.

## What stands in the way

- **A call's worst round trip during an edit is 8 to 25 ms on one core**, against a target of 5. An edit costs about 15 ms in `Config.Apply`, mostly two encodings of the inventory for its digest,
  and one that removes prefixes replaces both tables, about 19 ms. With one processor the Go runtime polls the network only every 10 ms.
  `GOMAXPROCS=2` on one core cut 32 to 46 ms to 9 to 11 on a busy machine, but cost 5% to 25% of one stream's throughput in three alternating runs, so it was not kept. 3 gave 10 to 25 ms.
  A second processor only around each job (`e1d44546`, reverted) gave 8 to 56 ms against 20 to 57, in six edits each on a machine so busy that an idle call had up to 52 ms. That shows no gain, and nothing near 5 ms.
  The next step is to hash the inventory by parts, because its encodings are 70% of `Config.Apply`. That changes the digest, so it needs a feature level.
- **One restart of nine took 1.5 s** on one core. The cause was not measured; the 100,000 routes of the main table are being added at that time, one request each.
- **A mesh without an address space takes 2 to 3 s an edit**, in replacing the filter's sets. So does a site whose summary has a cleartext route.

## A hub with a summary

Such a hub guards every remote prefix, and a pass hashed all 100,000 a dozen times and built both routes of each. On a busy machine, where that took 1,220 ms (`59f7887e`):

| Change, each added to the last | An edit (ms) |
|---|--:|
| Sets are sorted lists, and only the routes of the prefixes that differ are built | 166 |
| No list is copied or sorted only to be searched, and one scan finds the prefixes outside the address space | 90 to 114 |
| Prefixes are compared without masking them again (`e48b8b5b`) | 74 to 78 |

Taking the ordinary prefixes out of the guard's logic would be faster still, but every rule of the guard would need an argument that they cannot affect it. These changes keep its results.

## Segments

A `Guard` describes the default segment. The others need [only one table each](segments.md).

## Replaced tests

| Test | Now |
|---|---|
| The unit tests of the inferred roles, in `loopback_port_test.go`, `transit_link_test.go` and `wildcard_port_test.go` | `TestOnlyTheSettingDecidesTheRoleBesideALoopbackPort` and the migration's table. The real-packet tests of those faults remain |
| `TestNoCleartextWhileAWildcardPortTakesTheLANsDefaultRoute` | Keeps its faults and its checks for cleartext, and no longer expects the LAN to become an uplink |
| `TestHarmlessForeignRulesKeepTheSiteReady` | Saves the ruleset without the locked table |
| `TestPackageGuardsUntilItIsRemoved` | `TestPackageGuardsUntilItIsPurged` |
| `TestDocumentedDowngradeLeaksNothing` | Deletes the setting instead of the table |
| `BenchmarkReconcile` | `BenchmarkPrefixEdit` |

Tests of what only the guard file remembers, and of releases, run without an address space, which would make them pass trivially. No test runs systemd: the package's tests execute the units' commands.

## Independent, model-made reviews

One reviewer wrote `TestNoCleartextUnderRandomFaults` from the promise alone. It and its author found two leaks of the gateway's own packets from an overlapping lease, both fixed:
for half a second after a start, when the gateway knew only its genesis file, and for a learned prefix.
Another found that exceptions could split the address space without bound, that a rollback could restore an exception without a hazard,
that the retained guard needed an executable `/var`, and that a pending migration forgot the former uplinks. Those are fixed too.
Reviewing the learned routes then showed that one within a site's own summary took that site's cleartext route. Other sites' permitted ranges are now holes in it.
That such a site could not reach the learned prefix was [bug 760](bug-760-summary-hides-learned-prefix.md).
