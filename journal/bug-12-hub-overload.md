# Bug 12: a busy hub stayed overloaded

**Found by** simulations at 3,000 gateways, and traced by a tester of overload (a model).

**Cause.** Peers answered a late hub with more tests, searches and bindings, without a limit.

**Fix** (5ccd30b). A budget for each receiver, and shards. [Overloaded hubs](hub-overload.md) has the failed attempts and the costs.

**Tests.** `TestBusyHubDrainsItsBacklog` and `make scale-check`. With the budget switched off (`hasToken` always true), the first still passes: four shards alone carry its load.
So `TestBusyHubWithOneCoreDrainsItsBacklog` gives each hub one core. Without the budget, three hubs end that run with a backlog of about 800 ms, after 2,989 violations. With it they drain.
It also judges the promises, since the fix of [bug 461](bug-461-restarted-hub-backlog.md). `make scale-check` was not run without the fix. At dee478c the tester's script, which gives real hubs twice their steady CPU time
and restarts one, showed no violation and no collapse in five seeds. Two of those runs were invalid, because a flow event reached its client 1.1 and 3.4 s late.
