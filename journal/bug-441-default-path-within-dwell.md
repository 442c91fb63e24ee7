# Bug 441: a move to the default path within the dwell time

**Found by** a fixer (a model), while testing an attempt on bug 53. Seen only in the simulator.

**Symptom.** In random seed 85 at f279085, a flow moved for `default_path` 26.6 s after its previous change, from a relayed path that delivered 72.9% of its round trips.

**Cause.** That path had a round trip of 15.7 s. Such answers are no samples, so the site counted as silent and the move was due.
Within the dwell time it needs a verdict. For a failover's sake, a verdict waits for an answer for 2 s at most, and for 1.1 s while no sample has followed a pause, as here.
So a short gap between the late answers failed the path, although none of the test's requests could have been answered yet. A pause of the gateway leaves such a gap by itself, one round trip later.

**Fix.** The move to the default path has no deadline, and P4 demands it only after 10 s without an answer. So it overrides the dwell time only if no answer, however late, has arrived on the failed path for 10 s.
Flows outside their dwell time move as before.

**Not changed.** The same verdict permits a failover, if another path recovers during such a gap. There the 3 s of `failover` allow no longer wait.

**Test.** `TestSlowPathThatAnswersKeepsDwellingFlowFromDefaultPath` failed without the fix.
