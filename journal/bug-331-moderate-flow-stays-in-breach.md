# Bug 331: a flow at a quarter of its line never left a breach

**Found by** a tester of the routing core (a model), on real processes. A flow of 2.5 Mbit/s stayed for 45 s on a line of 10 Mbit/s with 15% loss, beside a clean one.

**Cause.** From 20% of the stated capacity, a flow that is not critical counted as the cause of any breach, and stayed. The move to a wider path needs 60%.

**Fix.** Below 60% it stays only while the path's queue grows, and for the first 15 s of a breach by delay, in which rate control would have drained its own queue.
**Cost:** without rate control, a transfer on a line far below its stated capacity can take its queue to another line.

**Test.** `TestFlowAtAQuarterOfItsLineLeavesABreach` failed without the fix, for loss and for delay.
