# Bug 710: a flow returns to the site that it has left

**Found by** the lab's checker, in `random` seed 911019 shortly before 916682c6: one violation each of P5 and `service_affinity`.

**How it showed.** A service's site rebooted after 3 s, just as a flow left it. The owner's binding for that site arrived 3 ms after the move, and no close removed it. Six seconds later the owner and the flow's new site restarted,
and the owner restored the flow at the old site. The checker dates that move to the arrival of the late binding.

**Cause.** Not confirmed. The close probably overtook the binding, or went to the site's previous process. A flow whose owner and site both restart is new again, so the checker may also be wrong to call this a change.

**Test.** None yet. The seed passes or fails with any change of timing.

**Ended with [path groups](path-groups.md).** A restart of both ends keeps the flow in runtime memory. After a reboot, a return to a former site is a decision, and the flow is new again if its site has rebooted too.
