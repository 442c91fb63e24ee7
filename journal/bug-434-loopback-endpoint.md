# Bug 434: the carrier of an uplink on a loopback address overrode the mesh

**Found by** a tester of host routing (a model).

**How it showed.** An uplink's endpoint was a /32 on `lo`, and its carrier announced another site's prefix. 10 of 10 datagrams reached the carrier unencrypted.

**Cause.** The carrier's interface had neither the uplink's address nor a default route, so it counted as a LAN.

**Fix.** For such a port, the interfaces of the main table's routes to its network's endpoints are uplinks. They stay so when those routes go.
[Bug 535](bug-535-source-rule-leak.md) added the tables of source rules. [Bug 508](bug-508-carrier-announces-the-site.md) says what applies to a LAN among them.

**Test.** `TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress` (IPv4 and IPv6) failed without the fix. The script passes.
