# Bug 13: `guard install` and `summarize` read files of any size

**Found by** a stress tester (a model).

**How it showed.** A 4 GiB `guard.json` or `report.json` crashed the command under a 1 GiB limit.

**Cause.** Both read the whole file.

**Fix.** They refuse files over 60 and 256 MiB.

**Test.** `TestBootUsesWhicheverFileIsIntact` and the size test of `internal/lab/jsonfile`, neither of which was run without the fix. In place of the whole script, both commands were run on such files: a5dadaf runs out of memory, and the fixed programs name the limit.
