# Bug 465: signals stayed backed off when a peer returned through a relay

**Found by** the lab's checker, in `random` seed 700470.

**How it showed.** After an outage of its destination, a first flow took a later entry of its default order.

**Cause.** The fix of [bug 322](bug-322-signal-backoff.md) ends the backoff only for a packet on a tunnel. This peer was behind NATs and first answered through a relay, so the next signal left 0.9 s later.

**Fix.** A relayed packet after 2 s of silence ends it too.

**Test.** `TestClosedTunnelIsSignalledAtOnceWhenItsPeerReturnsThroughARelay` failed without the fix.
