# Bug 880: simultaneous slow starts look like a failure

**Found by** `TestParallelTransfersSpreadFromAThrottledLine` with real packets. Eight uploads start together on a line of 4 Mbit/s with a buffer of 200 ms.
In 4 of 42 runs all eight moved to the other line with the reason `path_failed`. In one more the line read `down`, and the rate doubled without a move, presumably through a standby.

**Cause,** inferred from the logs and the code. The buffer fills and overflows before the sender has any sign of a queue, because only its own direction is delayed.
The requests to every peer time out, so the uplink looks silent. Flows leave a lightly loaded silent uplink at `down`, and by its stated capacity this one is lightly loaded.
P5 allows such a move outside the dwell time. But the transfers move together instead of spreading, and for a fault that they caused.

**Fix.** Arriving acknowledgements cannot tell this from a failure of the outbound direction alone, but the path's own rate can. A reading with four times the recent
packet rate and at least 20 packets is a sign of a queue, as a stream that resumes after a miss already was. For 2 s, and only while data still arrives, flows that are not critical then wait for that queue.

**Cost.** A failure of the outbound direction alone within 2 s of such a surge gets no standby, and is left after 2.4 s. A failure of both directions is left as soon as before.

**Tests.** `TestSuddenlyFullUploadBufferMovesNoFlow` now has the data of the uploads; without it, the overflow is an outage of 400 ms. `TestFailureAtTheStartOfAnUploadIsLeftInTime` bounds the cost.
The test with real packets asserts the spreading again, and that no transfer failed over.
