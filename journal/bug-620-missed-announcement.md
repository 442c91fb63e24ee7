# Bug 620: a site that missed its relay's one announcement stayed behind

**Found by** a tester of the fix of [bug 555](bug-555-lagging-relays.md) (a model), on real processes.

**How it showed.** Three branches were stopped while a version committed that their read-only relays could not store. They lacked it 15 s after their start.

**Cause.** A relay announced that version once, to the sites that were live.

**Fix.** It repeats the announcement each second to its sites whose probes state an older version.

**Test.** `TestBranchThatWasStoppedHearsOfTheVersionThatItsRelaysCannotStore` failed without the fix. The script passes.
