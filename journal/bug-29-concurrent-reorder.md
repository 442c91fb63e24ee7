# Bug 29: concurrent moves lost each other

**Found by** a tester of edits and files (a model).

**Symptom.** Of two concurrent `policy move` or `add --before` commands, both were acknowledged and one was lost or misplaced (24 of 30 pairs just before the fix).

**Cause.** The command sent the whole order of its gateway's version, and the API dropped the previous order. Even that precondition misses a policy that was added meanwhile.
`site import --update`, `apply`, `rollback` and `edit revert` likewise depended on more than their preconditions stated.

**Fix.** Such an edit carries the version that it was planned on as `if_version`, which every release enforces. The command plans again if that is the only reason for a refusal, up to 32 times.
A file or a revert whose preconditions say all stays unconditional. Cost: a quorum read before a move or an import; an unbroken stream of other edits can get such a command refused;
API clients must plan again themselves.

**Test.** `TestConcurrentCommandsGiveTheResultOfASerialOrder` draws five commands at a time and searches the serial orders of a model. It failed without the fix. The tester's script no longer shows the bug.
