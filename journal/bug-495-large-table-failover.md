# Bug 495: the waits for a queue leave no time to move a large table

**Found by** a tester of the latest fixes (a model). It is a regression of the fixes of bugs [74](bug-74-false-path-failures.md) and [243](bug-243-deep-buffer.md).

**How it showed.** The last of 500,000 flows left a failed link after 3.87 s instead of 2.1 s, and the last of 200,000 within their dwell time after up to 3.11 s.

**Cause.** Both waits reserved a fixed time for the move, which takes about 4 µs for each flow.

**Fix.** They end 8 µs sooner for each owned flow. **Cost:** a gateway with a large table tolerates only shorter queues, and from about 250,000 flows behaves as before those fixes.

**Test.** `TestLargeTableLeavesTimeForItsMoves` failed without the fix.
