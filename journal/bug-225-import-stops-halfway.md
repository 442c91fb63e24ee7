# Bug 225: an import committed a part of a file that it then refused

**Found by** a tester of the latest changes (a model).

**Symptom.** A file with new endpoints for three replicas committed its first batch.

**Cause.** The whole file was checked for hazards, but not by the review's other rules.

**Fix.** The whole file, and each batch, pass the full review first.

**Test.** `TestImportThatReaddressesThreeReplicasIsRefusedBeforeAnyEdit` failed without the fix. The tester's script no longer shows the bug.
