# Two test targets, and two failures that looked random

## The targets

**Problem.** `make test` took 31 minutes on two cores.

Without the race detector, on two cores of a loaded machine, the simulator's tests took 572 s and the core's 188 s. Those in network
namespaces, which run one mesh at a time there, were stopped after 15 minutes. So dropping the race detector was not enough.

`make test` now omits 15 tests, the lab's process tests and all but two namespace meshes. From an empty build cache it took
6 min 46 s on two cores. `make test-full` is the former target, and CI runs it. A list of names in the Makefile was rejected, because a
renamed test would leave it unnoticed.

## `TestStuckWatchersShareOneMemoryLimit`

It once read 410 MiB against a limit of 300. **Wrong guess:** that it counted the memory of parallel tests. It reads that of a separate
gateway process, and also failed when run alone, with 316 and 323 MiB in 2 of 10 runs.

A batch of 65 events reserved room for 1,024 in each of the 100 watchers, which no limit counted. Busy neighbors only made such batches
more likely. With build A, eight runs read 141 to 166 MiB. The test did not change.

## `FuzzOpen`

It once failed, and neither the input nor the output was kept. On `a5dadaf`, 3.5 million inputs in one run found nothing, but 6 of 600 runs
of half a second failed with `context deadline exceeded`. When `-fuzztime` ends, Go 1.26's fuzzer compares the error of a context with that
of its child, which may not be canceled yet. That is the likely cause, and a count for `-fuzztime` sets no such deadline.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
