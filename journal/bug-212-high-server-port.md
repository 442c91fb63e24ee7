# Bug 212: a denied connection resumed if the server's port was the higher

**Found by** a tester of the fixes since a5dadaf (a model).

**Symptom.** 72 s after a denial, a connection from port 40000 to 50051 passed data in both directions.

**Cause.** The first fix of [bug 6](bug-6-denied-traffic-resumes.md) kept the guess from ports.

**Fix.** See bug 6.

**Tests.** `TestDeniedConnectionStaysDeniedAfterSilence` failed without the fix. The tester's script passes.
