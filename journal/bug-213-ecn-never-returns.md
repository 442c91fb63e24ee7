# Bug 213: ECN never returned on a path with a DSCP

**Found by** a tester of the fixes since a5dadaf (a model).

**Symptom.** 95 s after a fault of 2 s, 0 of 240 packets were ECN-capable.

**Cause.** The DSCP's query left in the round that enabled ECN, and its answer described the packets that had been sent without it.

**Fix.** Answers do not disable ECN for 2 s after a retry. A path that is still faulty gets ECN-capable packets for that long.

**Tests.** `TestAnswerAboutPacketsWithoutECNDoesNotDisableItAgain` failed without the fix.
The tester's script passes.
