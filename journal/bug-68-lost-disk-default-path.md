# Bug 68: a lost disk moved flows on to a dead link

**Found by.** A tester of the routing core (a model), on real processes of release 0.2.

**How it showed.** An owner that restarted with an empty disk restored 32 of 32 flows on a default path that had been dead for 15 s.

**Cause.** Without a journal, the owner presumed that it might have moved each flow to the default path, and restored it there unprobed.

**Fix.** Commit 5ccd30b: a flow returns on the paths that its peer uses, and any other path must pass the guard. The script now shows 0 of 16.

**Test.** `TestLostDiskTakesNoUnprobedPath`. It fails if a flow without a journal is again presumed to be on the default path, and also if such a flow gets no full dwell time.
