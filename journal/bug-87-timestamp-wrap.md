# Bug 87: probes delayed by 275 s counted as fresh

**Found by** a tester of the transport (a model).

**Symptom.** Relays that resumed from a pause of 276 s forwarded their queued probes, and a path that had been dead for four minutes showed as `alive`.

**Cause.** A probe's 24-bit timestamp wraps after 274.88 s, and a relay forwarded packets of any age.

**Fix.** A relay discards a packet that has waited over 10 s in its socket. A gateway made the same mistake after its own pause, and now expands an echo's timestamp from its arrival time.
The tester's script passes.

**Tests.** `TestRelayDiscardsPacketsThatWaitedThroughALongPause` and `TestEchoQueuedForOneTimestampPeriodIsNoRoundTrip`.
