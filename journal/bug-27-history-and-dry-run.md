# Bug 27: wrong answers of `history` and of dry runs

**Found by** a tester who tried the product as a new user, and a tester of the clients (both models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A call that copies kept whole was listed as bad | Only its first path was judged | [Both paths count](quality-history.md) | `TestLossThatCopiesHideIsNoBreachAtEitherEnd` |
| A dry run said that no flow would lose its path | It did not look up the flows' destinations in the new version | [It does, at every site](mesh-dry-run.md) | `TestDryRunCountsFlowsAcrossTheMesh` |
| One unreadable file failed every query, even for records in memory | The read error ended the query | The error is logged, and the period is a gap | `TestUnreadableFileIsAGapBesideTheIntervalsInMemory` |
| A query within a pause showed healthy uplinks and no gap | An interval counted as recorded from its start to its end | An interval lists its pauses | `TestPauseIsAGap` |

The first two were fixed in 5ccd30b, and their tests were not run again without the fix. The other two tests fail without theirs, and the tester's script passes.

**Cost.** An optional field in the history's frames, which `a5dadaf` ignores.
