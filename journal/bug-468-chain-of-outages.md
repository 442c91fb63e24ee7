# Bug 468: a chain of short outages gives a false verdict

**Found by** a developer (a model), in random seed 710233, where a path reorders 30% of its packets by 7.6 s.

**How it showed.** A flow moved within its dwell time after a silence of 0.75 s.

**Cause.** Each outage inherited the onset of the one before, even after a round trip that began between the two had completed.

**Fix.** Such a round trip moves the onset to the end of the earlier outage. That costs nothing.

**Test.** `TestRoundTripBetweenTwoOutagesSeparatesThem` failed without the fix, and so did the seed.
