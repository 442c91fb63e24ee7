# Bug 89: the audit's tests skipped an inconclusive run (partly open)

**Found by** a reviewer of the tests (a model).

**Symptom and cause.** If a check failed only during a stall, the test called `Skip`, so a real violation that caused a stall could pass CI.

**Fix.** Such a run fails the test. **Cost:** these tests now fail on a machine that is short of CPU.

**Open.** The [45 unread violations](open-violations.md) of `52c735a` cannot be read, because their records were not kept.
They came from audits of 300 processes, and no conclusive audit of that size has run since.

**Attempt.** `go run ./audit -seed 7 -scale 0.097` at `aeacc9a`, on 32 otherwise almost idle virtual cores, had no violation in 415,185 checks. But the host stalled for 15% of the time,
so 739 checks were undecided and the run is inconclusive too. The audit runs on one machine, and no larger one was available.
