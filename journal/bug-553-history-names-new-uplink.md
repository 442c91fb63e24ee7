# Bug 553: the history gives a removed uplink's records to a new one

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A site that had had four uplinks replaced `dsl` with `fiber`, and `history` listed the earlier outages under `fiber`. Before the index was reused, their events had an empty name.

**Cause.** Records hold an uplink's index, which a query resolves with the current version.

**Fixed.** An event of a removed uplink shows `#` and its index, as documented.

**Open, not tried.** The reused index. Each interval would have to store the names of the local and remote uplinks that it mentions, and end at such an edit. That changes the format, and was not tried.

**Test.** `TestHistoryOfARemovedUplinkKeepsItsIndex` failed without the fix, and has the expected failure.
