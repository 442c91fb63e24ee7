# Bug 334: flows of a constant rate moved back and forth

**Found by** a tester of the routing core (a model), on real processes without a fault.

**Cause.** The move to a wider path ignored cost, and the drift to a lower cost ignored capacity, so each undid the other. And one flow at 60% to 66% of two equal lines
found each of them wide enough to go to, and too full to stay on.

**Fix.** No flow drifts from an unmetered tunnel to a path that it would fill. A wider path must have 1.25 times the flow's rate more to spare than the present one.
**Cost:** each review of flows that have a rate also sums the load of their alternatives.

**Test.** `TestSteadyLoadSettles` had 16 and 4 moves in two minutes without the fix, and has 3 and 0.
