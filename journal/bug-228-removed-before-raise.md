# Bug 228: a prefix that was removed below level 4 is never listed

**Found by** a tester of the unreleased changes (a model).

**Symptom.** A machine that was replaced after the raise sent that prefix's packets unencrypted.

**Cause.** The list began empty at the raise.

**Fix.** `feature-level raise` adds a `guard` operation with the prefixes in the history that no route covers.
It cannot list one that the history no longer has, or whose removal commits while the command runs. A client of the API must add the operation itself.

**Tests.** `TestRaiseListsPrefixesThatWereRemovedEarlier`. Seen to fail with the fix disabled. `TestNoCleartextForAPrefixThatWasRemovedBeforeTheRaise` saw real packets of each IP version without the fix.
The original reproduction passes on real processes.
