# Bug 1: a removed prefix leaked cleartext

**Found by** a trial of the operator's tasks (by a model).

**Symptom.** Removing or mistyping a prefix, or deleting a service, passed the review, and its packets then left by an uplink unencrypted.

**Cause.** The guard covered only the current version's prefixes, and no hazard concerned a removal.

**Fix.** The hazard `removed-prefixes`, and a guard that lasts until `prefix release`: see [removed-prefixes.md](removed-prefixes.md).

**Test.** The prefix cases of `TestReviewNamesWhatAnEditNewlyHarms` fail on release 0.2. `TestRemovedPrefixesStayGuardedUntilReleased` covers the packets; it was not run again without the fix.
The script now counts 0 cleartext packets.
