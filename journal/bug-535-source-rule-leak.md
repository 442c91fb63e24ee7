# Bug 535: the carrier of a loopback port with a source rule was no uplink

**Found by** a tester of the forwarder (a model).

**How it showed.** `ip rule add from ADDRESS lookup 100` led to the carrier's only default route. Its route for another site in the main table took 10 of 10 datagrams unencrypted.

**Cause.** Only the main table was read.

**Fix.** For a loopback port, the routes to the peers are also looked up in the tables of the rules that select its source address. Rules with a mark, another input interface or `not` are not followed.

**Cost.** Each pass reads those tables too: see [bug 633](bug-633-source-table-polling.md).

**Tests.** The case "source rule" of `TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress` failed without the fix, for each IP version. The script passes.
