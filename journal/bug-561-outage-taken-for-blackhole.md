# Bug 561: a path fails at the moment of its recovery

**Found by** a developer (a model), in random simulated seed 720148 at 268be96.

**Symptom.** When a one-way partition of 10 s ended, two tunnels with flows became `failed` at their first answer, and stayed so for 2.5 s. A first flow took a later `default_path` entry meanwhile.

**Cause.** The tests of those tunnels had no budget, so they stayed `alive` during the outage. The test for a path that passes probes and drops all data therefore counted the packets that the outage lost.
The first new answer still reported the silence of the data, and completed that test.

**Fix.** That test discards its count while the path's probes have been unanswered for 1.1 s beyond their timeout. With a budget, the path is `down` by then, which already discarded it.

**Test.** `TestOneWayOutageThatEndsIsNoBlackhole` failed without the fix.
