# Bug 633: a large table of a source rule was read again and again

**Found by** a tester of the fix of [bug 535](bug-535-source-rule-leak.md) (a model), which caused it.

**How it showed.** With 500,000 routes in that table, an idle gateway used 0.28 to 0.42 cores and up to 830 MB.

**Cause.** The installer polled the table, and kept all its routes.

**Fix.** It follows the table's notifications, and keeps only the routes that contain a peer's endpoint. The script now measures 0.01 cores and 61 MB.
Each pass still reads the whole table from the kernel, so its churn costs as much CPU as that of the main table.

**Tests.** `TestLateRouteOfALoopbackPortsSourceTableMakesAnUplink` failed with neither polling nor those notifications. `TestSourceTableKeepsOnlyTheRoutesToEndpoints` covers the filter.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
