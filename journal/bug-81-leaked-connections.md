# Bug 81: leaked API connections made the gateway exit

**Found by** a tester of the transport (a model).

**How it showed.** After 4,042 connections that were never closed, a carrier loss ended the gateway with "too many open files".

**Cause.** The socket had no connection limit, and any error of a link reading ended the daemon.

**Fix.** Connections are limited to a quarter of the descriptor limit. A listener that merely blocks at its limit would have locked the operator out,
so the longest idle connection is closed instead. A client that reuses it at that moment gets one failed call.
The other tasks were read for exits too. Link readings, both netlink subscriptions and an `accept` that lacks memory are now repeated.
Only a failure of the loop's own timer or poller, a permanent listener error, or a failed notification of systemd at the start still ends a started gateway.

**Test.** `TestLeakedAPIConnectionsLeaveDescriptorsFree` failed without the fix. `TestWatchLinksOutlastsALackOfDescriptors` needs the new signature, so it was not run without it. The script passes.
