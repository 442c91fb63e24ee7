# Bug 258: an outdated export through a gateway of the previous release

**Found by** a tester of the fixes (a model).

**Symptom.** The new `export-genesis` wrote the version of a lagging older gateway, which the old command refused.

**Cause.** The fix of bug 35 replaced the command's own check by a quorum read that only a new gateway makes.

**Fix.** For an older gateway the command again compares with the history. One replica answers that, so on a minority side only an upgraded gateway detects the lag.

**Test.** `TestCommandsThroughAGatewayOfThePreviousRelease` failed without the fix. The tester's script no longer shows the bug.
