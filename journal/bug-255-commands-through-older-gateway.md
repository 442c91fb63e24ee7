# Bug 255: some commands are refused by a gateway of the previous release

**Found by** a tester of the fixes (a model).

**Symptom.** With upgraded replicas, such a gateway refuses the `--allow removed-prefixes` that the leader asks for. After a `replica restore`, it refuses `apply` and `rollback` across the restore.

**Cause.** That gateway plans the edit, and knows neither the new hazard nor the gap that a restore leaves in the version numbers.

**Fix.** Open, not attempted: the refusing code is in the released program, and what it refuses are the fixes of bugs 1 and 54. Nothing is lost. Any upgraded gateway accepts these commands.

**Test.** `TestCommandsThroughAGatewayOfThePreviousRelease` has the first case as an expected failure.
