# Bug 35: "no changes" from a stale version

**Found by** four testers (models), independently.

**Symptom.** On a minority side or a lagging gateway, `rollback`, `apply` and `import --update` exited with 0 and did nothing, and `export-genesis` wrote an old version.

**Cause.** The newest version was read from any one replica, a failed read was ignored, and the import compared with the local version.

**Fix.** An empty plan, a rollback, a revert, `--force`, a move, an import and an export need a quorum read. It is the look-up of an ID that no edit has, so older replicas answer it.
Cost: without a quorum these fail, their dry runs and an empty `policy diff -f` too. `export-genesis --local` writes the gateway's own version.

**Test.** `TestMinoritySideRefusesToReportNoChanges` failed without the fix. All four scripts pass; a copy of the one for the export was given `--allow removed-prefixes` for its revocation.
