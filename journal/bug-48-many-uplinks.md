# Bug 48: one invalid edit blocked all edits

**Found by** a tester of the clients (a model).

**Symptom.** An edit that named 38,000 uplinks of one site occupied the leader for 90 s or more.

**Cause.** Each change searched the list of uplinks, and their count was checked last.

**Fix.** Plans, previews and the leader refuse an operation that names more than eight uplinks before applying it. `Apply` has no such limit, because a committed edit may have added and removed more.

**Test.** `TestLeaderRefusesAnEditThatNamesManyUplinksWithoutApplyingIt` failed without the fix. The tester's script no longer shows the bug.
