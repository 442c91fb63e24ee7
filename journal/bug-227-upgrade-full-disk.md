# Bug 227: a gateway with a full disk exits after the upgrade

**Found by** a tester of the unreleased changes (a model).

**Symptom.** Every start failed to create the directory of the `version_file`.

**Cause.** That error was fatal, unlike a failed write of the file.

**Fix.** A full disk is tolerated, and each write of the file creates the directory.

**Tests.** `TestFullDiskWithoutVersionDirectoryOpens`. Seen to fail with the fix disabled. In the original reproduction the gateway now runs on its confirmed version and reaches its peers.
That script still fails, because it demands readiness, and the gateway reports the full disk.
