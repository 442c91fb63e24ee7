# Bug 223: dry runs in a half-upgraded mesh

**Found by** a tester of the latest changes (a model).

**Symptom.** Upgraded sites behind older hubs were listed as silent. The dry run of a raise that would be refused exited with 0.

**Cause.** Hubs without previews were chosen as collectors. Lagging replicas were only listed.

**Fix.** The local gateway polls the upgraded sites that no upgraded hub hears, up to 512. The dry run of such a raise is refused.

**Test.** `TestPreviewReachesUpgradedSitesBehindOlderHubs` and `TestDryRunOfARaiseNeedsAllReplicas`. The tester's script no longer shows the bug.
