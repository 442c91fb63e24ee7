# Bug 661: release 0.2 shows none of the newer history after a downgrade (open)

**Found by** a tester of the recent fixes (a model), on real processes.

**How it showed.** `history` printed "No records" for each minute that had a flow, a breach or a move. The files were intact, and the next upgrade listed them again.

**Cause.** Two records are CBOR arrays that have gained a field, and that release skips a frame with an array of another length.

**Open, not tried.** Omitting the fields while they are empty would restore most minutes. It was not tried.

**Test.** `TestSecondReleaseIsExpectedToSkipNewFlowRecords` is the expected failure.

**Closed.** What remained needed release 0.2, which [no longer takes part in a mesh](wire-versions.md). Its expected failures are gone.
