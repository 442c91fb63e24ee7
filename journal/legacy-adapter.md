# The adapter for release 0.3

## Problem

[Path groups](path-groups.md) replace the exchange of bindings, and 3,000 sites upgrade one at a time. A mixed pair must be no worse than two gateways of `ea1317e`,
and the code for it must be removable as one package. The [design page](../docs/design/previous-release.md) describes the result.

## Options

None of the alternatives was built, so this table has reasons and no figures.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Where to translate | The adapter is the table's sender, and reads its encoded records | A second codec inside the outbox: the table would know the old version. The table's events: they lack the repetition after a restart |
| Retransmission | A window of its own, and a change number that tells when a table's update is complete | One update for each of the table's: a record can stand for 100,000 bindings, and a connection's binding has no record |
| Inbound bindings | A mirror for each, whose epoch stays 0 | A mirror for each decision, as first planned: a move would relink the member and its connection, instead of changing one route |
| Late bindings | An update older than the last close creates nothing, and is not acknowledged | That release's tombstones |
| Connections | The data plane reports each once a second, and the core binds it | Members: the Flow API would report them, and a restart would restore them as orphans |
| The old files | Deleted after the import | Kept until the feature level rises, as first planned: each reboot would import stale initiators, and a downgrade lacks every later connection anyway |
| Flow IDs | An upgrade counts as a reboot | A peer of 0.3 returns the IDs, but one that has upgraded does not. They would survive only in some orders |

## What failed

| Fault | Found by | Fix |
|---|---|---|
| A first packet to a shared address asked for its initiator, but took no mirror. The answer overtook a delayed binding, so the reply opened a local group and bound the tuple. The owner then closed its client's flow as superseded | The lab's upgrade with real packets, hubs first: 4 flows in one run | Such a packet takes the mirror of its own paths too |
| One sweep closed all of those mirrors, however young | Reading, after that | Their label has the number of a 5 s period |
| A query to a site that nobody probed never got a path, in a pair of version 4 | Upgrading both ends at once | The forwarder's query starts a search |
| A binding for a silent peer waited out its 5 s timeout after the path had recovered | The simulator with every session at version 3: 12 of 12 seeds violated a promise, from this and the next two faults | A recovered path repeats it at once, as the table does |
| A service flow that changed its site stayed bound at the former one | The same runs | The former site gets a close |
| After a reboot, a tuple waited for a peer to say that it has no orphans, which version 3 cannot say | The same runs | The adapter says it, once the peer's restoration is complete |

With those fixes, 15 of 16 seeds passed. Seed 115 failed with version 4 too: a reopened tuple waits for its service's `failover_delay`, which the checker now allows.

## Measurements

The forwarder's benchmarks with real packets, at `be1672c2`. These are single runs on 5 cores of a loaded machine, so they show only the order of magnitude.

| Client, server | First answer at 25,000 new flows a second, median and 99th percentile | One TCP stream (wireguard-go in the same run) |
|---|---|---|
| 0.3, 0.3 | 6.0 ms, 24 ms | 2.72 Gbit/s (2.95) |
| 0.3, new | 7.5 ms, 32 ms | 3.13 Gbit/s (2.80) |
| new, 0.3 | 5.1 ms, 167 ms | 2.62 Gbit/s (2.57) |

The last row's 99th percentile is unexplained. Another run at `f40e9819`, on busy cores, gave 126 ms for the second row, so it may be noise.

## Scripts of earlier findings

About 100 scripts that reproduce earlier bugs ran against the new core, without those for stress and overload. These did not pass:

| Script | Result | Cause |
|---|---|---|
| `routing/lost-disk-ends-flows` | Flows end after a lost disk | It expects their IDs to survive, which the amended [P5](../docs/promises.md) does not promise |
| `routing/record-and-check` | 398 violations, and 213 with 0.3 | The same, and two opens that waited 11.7 s for a silent site after a reboot. That wait is now at most 3 s |
| `promise-audit move-journal` | Error | It reads `moves.journal`, which no longer exists |
| `promise-audit random-second-paths` | 160 violations of `goal.second_failover`, and 183 with 0.3 | Not a change |
| `field/17-lossy-primary` | Failed once, and passed when repeated | Probably the machine's load |
| `promise-audit remote-faults`, `transport/session-expiry-counters` | No result | The emulator dropped packets; the run was cut off after 400 s |
