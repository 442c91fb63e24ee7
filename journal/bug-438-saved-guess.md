# Bug 438: a pair's backup saved a guessed initiator, and trusted it after a restart

**Found by** a tester of the fix of [bug 435](bug-435-policy-after-a-switchover.md) (a model).

**How it showed.** After a quick rolling restart of a pair, the backup owned 8 of 8 calls under `default`.

**Cause.** Redirected replies had created entries that took the branch for the initiator. Their records then counted as known, so the backup did not ask.

**Fix.** On a shared LAN, a remote initiator is recorded only once a flow or an answer has confirmed it.

**Test.** `TestGuessOnASharedLANIsNotRecorded` failed without the fix. The script passes.
