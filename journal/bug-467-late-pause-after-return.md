# Bug 467: copies stayed on a dead path for 3.1 s after a slow return

**Found by** the lab's checker, in `random` seed 710035.

**How it showed.** A site returned from an outage on the first path of a pair only, with a round trip of 1 s. The dead second path was paused 111 ms late.

**Cause.** The 2.1 s until that pause counted from the first answer, which is one round trip after the return.

**Fix.** They count from one timeout of the first path earlier.

**Test.** `TestSlowReturnOfASiteLeavesTimeToPauseADeadSecondPath` failed without the fix.
