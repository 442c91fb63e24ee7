# Bug 559: an older genesis file stopped every start with a wrong cause

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A site that had missed an edit got an exported genesis file, and later the original again. It exited with "the data directory does not belong to this genesis file", although both were of one mesh.

**Cause.** The log's edits build on the export, which the log does not store.

**Fixed: the message.** The error names both versions and the remedy, and the settings page states the rule. Nothing is lost: that export or a later one starts the gateway on its stored version.

**Open, not tried: the start.** Storing a snapshot instead would let it start, but repairs and the former endpoints depend on what the log keeps. The script expects a start, so it still exits with 1.

**Test.** `TestOriginalGenesisFileAfterAnExportIsRefusedWithTheRemedy` failed without the fix, and has the expected failure.
