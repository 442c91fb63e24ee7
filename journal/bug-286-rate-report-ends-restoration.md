# Bug 286: a rate report prevents a late restoration (open)

**Found by** a tester of the Flow API (a model), in 2 of 2 runs.

**Symptom.** After a restart and an outage of 8 s, a flow whose rate was reported meanwhile is gone, while an untouched one returns.

**Cause.** The fix of bug 83 answers `not_found` after 5 s, and then refuses the restoration so that its answer stays true. That fix stays, because without it closed flows returned.

There was no time for a fix or a test.
