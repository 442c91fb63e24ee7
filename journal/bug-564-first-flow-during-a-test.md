# Bug 564: a failure shows late on a path that got its first flow during a test

**Found by** a developer (a model), in random simulated seed 856121.

**Symptom.** A relay stopped 0.3 s after flows had moved to a path through it. The first miss came 1.5 s later, and the failover ended 3 ms late.

**Cause.** The first flow on a path that is not probed starts a test, whose request asks the peer for regular probes. If a test was running already, none started, and the answer to the earlier request announced no probe that could be missed.

**Fix.** The first flow restarts such a test, unless it suspects the path or is overdue. That costs one request.

**Test.** `TestFailureShowsSoonOnAPathThatGotItsFirstFlowDuringATest` failed without the fix.
