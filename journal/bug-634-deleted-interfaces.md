# Bug 634: deleted interfaces stayed in the guard file

**Found by** a tester of the fix of [bug 533](bug-533-missing-address-transit.md) (a model), which caused it.

**How it showed.** Interfaces with unique names and a route into the site came and went, as those of containers do. Their names stayed among the file's LANs without limit.

**Cause.** A former LAN is remembered while its interface does not exist, because that may be created late at boot.

**Fix.** Once more than 64 are absent, those are forgotten. That fails closed: a forgotten one is judged like a new interface.

**Test.** `TestNamesOfDeletedLANsAreLimited` failed without the fix. The tester's script demands that none of 20 names stay, which the limit does not do.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
