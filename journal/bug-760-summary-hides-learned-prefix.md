# Bug 760: a site's own summary hides a learned prefix

**Fixed.** A site whose static prefix contained another site's learned prefix could not reach that prefix, and its replies to it were lost. The same held at a
gateway whose LAN had a shorter route that contained it.

## Cause

Learned routes were not in the kernel. Their packets reached the forwarder only through the route for the whole address space, which the
site's own prefixes and its LANs' routes take precedence over.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Route other sites' whole `permitted_prefixes` to the device | Two data centers have the same ranges |
| List those learned prefixes in the guard, like the static ones | Each change would write and flush the guard file, and a withdrawal would count as a removed prefix |
| Put them in the main table, whose longest match needs no throw routes | The guard's lookup there ignores the device, so each needs a second route. One that contains a tunnel's endpoint would capture the tunnel |
| **A table of their own, behind the underlay's exemptions** | One more rule for packets to the LAN. The table is empty at a site without such an overlap |

`rib.Table.IterateChanges` names the prefixes that differ between two tables, and `rtnl.TableWriter` applies them. The main table's routes and `routes.export_table` use the same writer.

## Tests

`TestSiteWithSummaryReachesLearnedPrefix` in `internal/dataplane/forwarder/e2e`, and `TestLearnedPrefixWithinALocalOneKeepsTheLongestMatch` in `internal/daemon/kernelroute`.
