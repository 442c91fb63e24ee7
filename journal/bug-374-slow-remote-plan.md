# Bug 374: the search for an upgraded replica takes up to 21 s

**Found by** a tester of the recent fixes (a model).

**Symptom.** Through an isolated gateway of the previous release, `--allow removed-prefixes` was refused after 21 s, as an unknown hazard.

**Cause.** The fix of bug 255 asked the replicas one after another, and each unreachable one took 4 s.

**Fix.** It asks all at once for 1.5 s, takes the first upgraded one, and reports a missing quorum as such.

**Test.** The last command of `TestCommandsThroughAGatewayOfThePreviousRelease`.
