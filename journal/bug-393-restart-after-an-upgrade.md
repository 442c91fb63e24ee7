# Bug 393: a restart after a joint upgrade, or a second upgrade, cut allowed connections

**Found by** a tester of the fix of [bug 270](bug-270-joint-restart.md) (a model).

**How it showed.** Under a one-way denial, a quiet SSH connection from before the upgrade was denied if both gateways restarted once more, or had been upgraded and downgraded earlier.

**Cause.** Only a missing `connections.bin` showed an upgrade. The first start creates that file, and a downgrade leaves it.

**Fix.** The format of the move journal, which each release writes at its start, shows an upgrade. `connections.bin.upgrade` keeps its time, so the 130 minutes outlast restarts.

**Test.** `TestUpgradeWindowOutlastsARestart` covers the new file, and fails if that is not read. The script failed before the fix, and passes.
