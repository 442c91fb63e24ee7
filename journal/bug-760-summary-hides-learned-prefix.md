# Bug 760: a site's own summary hides a learned prefix

**Open.** A site whose static prefix contains another site's learned prefix cannot reach that prefix, and its replies to it are lost. The same holds at a
gateway whose LAN has a shorter route that contains it. `pathmesh routes` shows the learned route, which the forwarder would follow.

## Cause

Learned routes are not in the kernel. Their packets reach the forwarder only through the route for the whole address space, which the
site's own prefixes and its LANs' routes take precedence over.

## Test

`TestSiteWithSummaryReachesLearnedPrefix` in `internal/dataplane/forwarder/e2e`.

## Fix

Give the guard the learned prefixes that overlap something local, as it has the static ones. Routing other sites' whole `permitted_prefixes` to the device would
not do: two data centers have the same ranges. The export of routes to a routing daemon needs the same stream of changes from the route table.
