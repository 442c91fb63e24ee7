# Bug 494: a new flow lost its packets beyond the 64th while it waited for the disk

**Found by** a tester of the fix of [bug 303](bug-303-flow-without-binding-lost.md) (a model), which caused it.

**How it showed.** With 20 ms per sync, each new flow of 10,000 packets a second lost 151 to 216.

**Cause.** The limit of held packets was meant for one wake-up of the core.

**Fix.** A flow holds 1,024, within its host's share of 8 MiB. [Bug 395](bug-395-udp-after-a-joint-restart.md) has the measurements.

**Test.** `TestNewFlowLosesNoPacketWhileItWaitsForASlowDisk` failed without the fix.
