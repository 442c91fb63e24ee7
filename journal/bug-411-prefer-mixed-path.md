# Bug 411: `prefer` moved flows to cellular or a relay

**Found by** a tester (a model), on real processes, in code that had not been released. The fix of [bug 226](bug-226-prefer-one-end.md) caused it.

**How it showed.** With `prefer: broadband`, a branch without broadband left its healthy MPLS tunnel for cellular, or for a relay.

**Cause.** A preferred transport anywhere on a path, as at the hub or the relay, outranked any cost.

**Fix.** Among paths that are not wholly preferred, a relay and metered uplinks are compared before that. Metered uplinks do not count if the policy lists `cellular`.

**Test.** `TestPreferredTransportAtOneEndJustifiesNoOtherMeteredUplink` and `TestPreferredTransportOnOneLegJustifiesNoRelay` failed without the fix.
