# Bug 40: a relay on an exported genesis file blocks catch-up

**Found by** a tester of the operator's tools (a model).

**Symptom.** After both relays were replaced, a branch stayed on an old version, or `catching_up`, for good.

**Cause.** A genesis file has no certificates, but its version was advertised, and a probed relay displaced every other source.

**Fix.** Replicas sign such a version again. A start keeps the log's certificates. After a failed pull, a gateway prefers other sources and asks replicas and random sites.
Certificates in the file were rejected, because a5dadaf could not read it. If no gateway has kept three earlier key changes, a site on an older genesis file needs a new export.

**Tests.** `TestVersionOfExportedGenesisIsPassedOn`, `TestKeyChangesBeforeExportedGenesisArePassedOn`. Seen to fail with the fix disabled. The reproduction passes, with `--allow removed-prefixes` added.
