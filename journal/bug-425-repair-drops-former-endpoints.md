# Bug 425: a repair discards the former endpoints

**Found by** a tester who ran the runbooks in random order (a model).

**Symptom.** A replica that worked on its former endpoints was cut off after the repair of an operator's key, and `replica restore` was refused.

**Cause.** A start derived the former endpoints from the log's versions, and skips those that a newer genesis file includes.

**Fix.** Each record of the log holds the former endpoints that its version changed, and a skipped record still contributes them. The script passes.
Records of an earlier release lack them until the log's next compaction.

**Test.** `TestFormerEndpointsSurviveRestartWhenTheirEditReplacesTheLog` fails without the fix, in its part with a newer genesis file.
