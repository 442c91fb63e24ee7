# Bug 338: a restart carried out a tentative offer

**Found by** a tester of the routing core (a model), in 5 of 10 runs of code that had not been released.

**How it showed.** A call's line lost packets for 110 ms, which moved nothing. Its owner restarted 1 s later, and the call returned on another line, for `path_failed`.

**Cause.** The peer kept a tentative offer for about 3 s after the path had recovered, and a restoration presumes that a stored offer was committed.

**Failed attempt.** In 97252dc, a restoration ignored a tentative offer unless the journal had its commit. A lost disk just after a real failover then undid it,
which breaks P5 and failed `TestCrashDoesNotUndoMove`. So would a crash before the write. It was reverted.

**Fix.** The offer is withdrawn 250 ms after the paths deliver again, and that is sent at once. A crash before the withdrawal arrives still completes the move: that is bug 91's crash that hides the commit.

**Test.** `TestRestartAfterABriefLossKeepsThePathOfACriticalFlow` failed without the fix.
