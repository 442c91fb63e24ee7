# Bug 252: a hub deadlocks when an edit changes its endpoint

**Found by** a tester of the recent fixes (a model).

**Symptom.** The core stopped for good in 8 of about 50 such edits.

**Cause.** The core held the shards' gate and waited for a socket set's mutex. A shard held that mutex and waited at the gate.

**Fix.** The mutex is released while a datagram is handled, which costs one uncontended lock for each control packet.

**Tests.** `TestUnbindDoesNotWaitForDatagramHandler`, seen to fail without the fix.
