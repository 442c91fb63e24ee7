# Bug 255: some commands are refused by a gateway of the previous release

**Found by** a tester of the fixes (a model).

**Symptom.** With upgraded replicas, such a gateway refuses the `--allow removed-prefixes` that the leader asks for. After a `replica restore`, it refuses `apply` and `rollback` across the restore.

**Cause.** That gateway plans the edit, and knows neither the new hazard nor the gap that a restore leaves in the version numbers.

**Fix.** That gateway still carries remote calls and submits any signed edit. So `PlanEdit` counts as a remote read, and after either refusal the new command lets an upgraded replica plan.
A request above a remote call's 64 KiB, or a dry run without a key, gets a refusal that names the cause. A dry run through that gateway exited with 0 for a removed prefix, so the command adds that hazard itself if a replica is upgraded. The leader's refusal names `--allow all` for the previous command.

**Given up: the previous command on the previous gateway, across a restore.** Both programs are released, so only the replicas' answers can change. That planner demands one history entry for each number
down to its base, at most 256 KiB for each round trip. A restore must skip every number that an unreachable gateway may hold (bug 54), which is over 30 billion by the date: about a terabyte of filler entries for one command.
Nothing is lost, and the new command does it through the same gateway.

**Tests.** `TestCommandsThroughAGatewayOfThePreviousRelease` had the first case as an expected failure. `TestRestoreIsCrossedThroughAGatewayOfThePreviousRelease` has the second, and ends with the expected failure.

**Closed.** What remained needed release 0.2, which [no longer takes part in a mesh](wire-versions.md). Its expected failures are gone.
