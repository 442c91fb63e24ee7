# Bug 507: a renewed verdict waits again

**Found by** a tester of the latest fixes (a model), on real processes. Random seed 710114 had the same cause.

**How it showed.** A path failed outbound, and inbound 1.4 to 1.7 s later. A flow within its dwell time left it after 3.8 to 4.1 s.

**Cause.** Calls had caused an early verdict, which lapsed while the flow [waited for a queue](bug-243-deep-buffer.md). The test that renewed it counted its silence from the last inbound probe.

**Fix.** A test that renews a verdict of the same outage needs only its requests to time out, unless the round trip has grown or the gateway has paused since. That costs nothing.

**Test.** `TestRenewedVerdictDoesNotWaitAgain` failed without the fix. The tester's script now measures 2.74 to 2.86 s, and the seed passes.
