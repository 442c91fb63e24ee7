# Bug 530: with a subnet on a dummy interface, the carrier was no uplink

**Found by** a tester of the forwarder (a model).

**How it showed.** The uplink's address was on a dummy interface, as a /29 or beside a route for an aggregate. The carrier's route for another site took 10 of 10 datagrams unencrypted.

**Cause.** Only a lone /32 without routes made a loopback port.

**Fix.** So does any address on a dummy interface or a bridge without ports. Judging by the routes to the peers instead was rejected by reasoning: an ordinary second uplink does not have the best one either.

**Cost.** Such a gateway now has the limit of [bug 532](bug-532-second-transit-link.md).

**Test.** The case "subnet on a dummy interface" of `TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress` failed without the fix, for each IP version. The script passes.
Both use a bridge, because the test kernel has no dummy driver.
