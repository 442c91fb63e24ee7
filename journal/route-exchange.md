# Routes to and from a routing daemon

## Problem

A gateway could announce the routes of a kernel table, but gave none back: a data center's routers needed static routes for learned prefixes,
and kept a dead site's. Each change of the import table cost a reading of all of it. No configuration for BIRD was tested.

## Which sites are reachable

A gateway probes about 40 peers, and the export needs a verdict on 3,000. Only the last option was built.

| Option | Verdict |
|---|---|
| Export every route, except those of probed peers that are down | Once the route is gone no flow goes there, so probing ends and the route returns |
| Probe all sites | Several Mbit/s at a branch. The prober also tests relayed paths only for flows, so it would miss a site on another network |
| Relays announce which of their branches answer | Says nothing about the exporting gateway's own lines, which is the case that a second data center is for |
| **Count any packet, and ping the quiet sites in turn** | The transport's ping finds relayed paths, and release 0.3 answers it. A round through 3,000 quiet sites takes five minutes |

A site counts as reachable until a check fails. Otherwise a restarted hub would take those five minutes to announce its branches.
A gateway that hears nobody withdraws everything, and marks no site as silent meanwhile, so that all routes return with its first packet.

## Loops over a backbone

A kernel route has no origin, so the gateway cannot tell that a route in its import table came from the mesh at another data center. The guide's filters mark and reject them.
The tests give the two gateways different AS numbers, and make one router prefer the backbone. With the rejecting line deleted, both tests fail: a data center announces the branch's prefix.

Checked against the user's guide of BIRD 2.0.12: each kernel protocol needs a table of its own, a pipe's `export` runs from its `table` to its `peer table`, and an OSPF external route has the metric 10,000 by default.
BIRD chooses among OSPF routes before its import filter, so the mesh's routes need a higher metric than that, or they would hide the LAN's own.

## What failed

- The first BGP test let one router answer through the other data center's gateway. That worked until the other site withdrew the prefix: a site sends only from addresses that it has. The guide now says so.
- A new route was announced within 100 ms, but its packets were delivered only after the guard's next pass, which pauses for up to 3 s beside a large table. One rule for each permitted range now sends decrypted packets to the main table.
  The other segments still wait for a pass.

## Measurements

Real packets without delay, on five cores of a shared virtual Intel Xeon, one run each unless stated.

| | Before | Now |
|---|--:|--:|
| A withdrawal from a table of 50,000, until a UDP flow reaches the other site (`BenchmarkLearnedRoutes`) | 97 ms, on another machine | 13 to 14 ms in three runs |
| One withdrawal in the route table of 100,000 (`BenchmarkWithdrawal`) | 0.7 to 1.1 ms, likewise | 0.1 ms |
| Writing or deleting 100,000 exported routes (`BenchmarkExport`) | | 1.0 s |
| Finding one site's routes among them, after it has fallen silent | | 6 ms |
| A killed site's route leaves the export table: a home relay, a quiet branch | | 5.6 s, 5.0 s |
| A restart of the exporting gateway, until its routes are back | | 0.76 to 0.81 s in three |

The first row gained from applying notifications, and the second from records of one size for each prefix length, which a merge skips in blocks.

The script of the trial that asked for this (two data centers, 2,000 BGP prefixes each, 45 ms round trips) was run with `permitted_prefixes` and `import_table: 254` in place of its service.
After a withdrawal at each data center, 0 of 150 connections failed, against 99 of 200. Two established connections had no stall across an unrelated withdrawal, where 5 of 6 had been reset.

## What stands in the way

- The exported routes lead to the device, so a restart that does not keep it withdraws them, and OSPF may take 5 s to originate them again.
- A large mesh finds a quiet site's death late, and so does a gateway that has lost all but one neighbor: five minutes for 3,000 quiet sites. A relay's report could order the checks.
- The export carries no preference or cost, so two data centers that both reach a site look equal to the backbone.
- A prefix with several routes in the import table still costs a reading of the table.
