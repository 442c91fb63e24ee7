# Bug 10: an old data directory passes for a reboot

**Found by** a tester of routing (a model).

**Symptom.** A gateway whose old directory was moved back routed on the old version.

**Cause.** The file that exposes copies was inside that directory, and a move keeps its inode.

**Fix.** Commit 5ccd30b writes the `version_file` outside it.

**Tests.** `TestDataDirectoryThatIsMovedBackIsNoReboot`, on real processes. Seen to fail with the fix disabled. The tester's random run was not repeated.
