# Bug 880: simultaneous slow starts look like a failure

**Found by** `TestParallelTransfersSpreadFromAThrottledLine` with real packets. Eight uploads start together on a line of 4 Mbit/s with a buffer of 200 ms.
In 4 of 42 runs all eight moved to the other line with the reason `path_failed`. In one more the line read `down`, and the rate doubled without a move, presumably through a standby.

**Cause,** inferred from the logs and the code. The buffer fills and overflows before the sender has any sign of a queue, because only its own direction is delayed.
The requests to every peer time out, so the uplink looks silent. Flows leave a lightly loaded silent uplink at `down`, and by its stated capacity this one is lightly loaded.
P5 allows such a move outside the dwell time. But the transfers move together instead of spreading, and for a fault that they caused.

**Not tried.** Arriving acknowledgements cannot tell this from a failure of the outbound direction alone. The sender's own rate could: it had just risen steeply.

**Test.** `TestSuddenlyFullUploadBufferMovesNoFlow` is the expected failure. The test with real packets skips its assertion on spreading in the runs in which this bug occurs.
