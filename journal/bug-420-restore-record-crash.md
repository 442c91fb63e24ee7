# Bug 420: one restore record crashed any gateway

**Found by** a tester of the protocol's limits (a model), on real processes.

**How it showed.** A member site sent a restore record whose direct second path named a relay's uplink. The receiver died with a nil pointer once the first path was not up.

**Cause.** The parser accepted that path. The selector finds a path's state by equality with the canonical form, and found none.

**Fix.** The parser refuses such a path in any flow or echo message. A restoration also drops a second path that equals the first.

**Test.** `TestRestoredFlowHasOnlyDistinctCanonicalPaths` fails without the fix.
