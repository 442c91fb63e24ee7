# Bug 8: edits of replicas' uplinks end all edits

**Found by** the audit of the promises (a model).

**Symptom.** Three wrong edits of uplinks were acknowledged, and then there was no quorum. Former endpoints vanished at a compaction.

**Cause.** Only key changes needed three other voters. Former endpoints were rebuilt from the log's records.

**Fix.** Commit 5ccd30b demands three replicas that are proven to reach each other. It left the second fault: a compaction now stores the former endpoints, in a field that a5dadaf ignores.

**Tests.** `TestThirdMistakeInReplicaUplinksIsRefused`, `TestNoSeriesOfMistakesEndsAllEdits`, `TestAutomaticRevertsCannotCutOffThreeReplicas`, `TestFormerEndpointsSurviveRestartWhenTheirEditReplacesTheLog`. Seen to fail with the fix disabled. None of the audit's nine sequences locks out.
