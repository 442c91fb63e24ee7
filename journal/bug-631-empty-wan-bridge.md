# Bug 631: a carrier's bridge that lost its port made an uplink of a transit link

**Found by** a tester of the fix of [bug 530](bug-530-dummy-subnet-leak.md) (a model), which caused it.

**How it showed.** An uplink's address was on a bridge, whose only port left for 2 s. A link with a summary for the site and a backup default route then stayed an uplink, so no packet reached the site.

**Cause.** The bridge counted as a dummy interface, and a link with only a summary was never recorded as a LAN.

**Fix.** A bridge with a route through a router is no dummy interface. And while every uplink has its address on a carrier's interface, the link of the site's summary is recorded,
so it also outlasts a bridge without routes, and a missing address. A bridge with neither a port nor a router at the very first start still has the limit of [bug 532](bug-532-second-transit-link.md).

**Test.** All three cases of `TestTransitLinkWithASummaryOutlastsFaultsOfABridgedUplink` failed without the fix. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
