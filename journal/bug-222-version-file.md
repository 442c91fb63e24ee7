# Bug 222: an unwritable `version_file` stopped all versions on a ready gateway

**Found by** a tester (a model).

**How it showed.** With that directory read-only or deleted, the gateway stayed on its version, ready and healthy, even after a revocation.

**Cause.** Readiness checked only the data and runtime directories.

**Fix.** It checks this one and its writes too, and creates it again. The guard file, which by default is in the same directory, is now also written again after a deletion.

**Test.** `TestReadinessNamesAnUnwritableVersionFile` and `TestDeletedGuardFileIsWrittenAgain` failed without the fix. The script passes.
