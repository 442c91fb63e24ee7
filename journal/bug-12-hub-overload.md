# Bug 12: a busy hub stayed overloaded

**Found by** simulations at 3,000 gateways, and traced by a tester of overload (a model).

**Cause.** Peers answered a late hub with more tests, searches and bindings, without a limit.

**Fix** (5ccd30b). A budget for each receiver, and shards. [Overloaded hubs](hub-overload.md) has the failed attempts and the costs.

**Tests.** `TestBusyHubDrainsItsBacklog` and `make scale-check`; they were not run again without the fix. At dee478c the tester's script, which gives real hubs twice their steady CPU time
and restarts one, showed no violation and no collapse in five seeds. Two of those runs were invalid, because a flow event reached its client 1.1 and 3.4 s late.
