# Bug 802: a flow that is restored on a dead path fails over late if its alternative fails too

**Found by** random seed 810240, in which the flow reached a working relay after 3.2 s.

**How it shows.** A gateway reboots, and a site's answer through a relay restores a flow on a path that is dead. The relayed path fails within the next 2 s.
In the directed test the flow first moves to that path, and reaches a working one 4.7 s after its restoration. In the seed it moves once.

**Cause.** The directed test shows no pending move until the verdict, so nothing tests a target meanwhile. The likely reason is that a path which
has never answered raises no suspicion. That the seed has the same cause is inferred from its event log.

**Fix.** Not tried: treat the path of a restored group as suspect until its first answer.

**Test.** `TestFlowThatIsRestoredOnADeadPathAvoidsARelayedPathThatFailsMeanwhile` is the expected failure.
