# Bug 333: a closed flow returned, also after bug 302's fix

**Found by** a tester of the routing core (a model), in 2 of 2 runs. It is bug 302, which has the cause and the limits.

**How it showed.** After that fix, a power cut 3 s after the close still revived the flow, because only a scan every 10 s put closes in the file.

**Fix.** A close that stays unacknowledged for 1 s is written at once. That costs up to one write a second while flows to a silent site close.

**Test.** `TestRestartDoesNotRestoreAFlowWhoseCloseWasLost` reboots 1.5 s after the close, and fails without the fix.
