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
