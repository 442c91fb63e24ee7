# Bug 560: a first flow passes over a default path that has answered

**Found by** a developer (a model), in random simulated seed 746044 at 268be96. It was listed under bug 457.

**Symptom.** A first flow took the third `default_path` entry. The second had answered 0.7 s earlier, and still delivered.

**Cause.** While the flow waited for the dead first entry, the round trip of the second grew by 2 s, which made it `down`. The placement then ignored its answer, although P4 takes the first path that P3's check shows alive.

**Fix.** A round trip that began less than 2.5 s ago counts unless the path is `failed`. It does not count for a site of a service that is `down` while another site answers, because the flow could not leave that site at once.

**Cost.** If the path has really died during that wait, the flow starts on it, and fails over.

**Tests.** `TestFirstFlowTakesADefaultPathThatHasAnsweredAndBecomesSlow` failed without the fix. `TestFirstFlowLeavesADefaultPathThatHasAnsweredAndFails` bounds the cost at 1 s.
