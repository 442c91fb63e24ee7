# Bug 14: a move took effect unchecked

**Found by.** An audit of the promises, and testers (models).

**How it showed.** After a pause of the owner, a late acknowledgement completed a move to a dead path, or on an expired verdict. An edit that forbade the target completed the move with no acknowledgement.

**Cause.** A move was judged only when it was decided.

**Fix.** Commit 5ccd30b: a move is an offer, and `transition.check` judges it when it takes effect. The code that completed forbidden moves is gone. The script for that case now shows 0 of 20 flows.

**Test.** `TestMoveThatPauseDelaysTakesNoDeadPath`, `TestVerdictFromBeforePauseDoesNotOverrideDwellTime` and `TestGuardEvaluatesMoveWhenItIsAcknowledged`. With the guard disabled, the last one failed. The others still passed.
