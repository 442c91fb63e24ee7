# Bug 226: `prefer` had no effect if the peer lacked the transport

**Found by.** A tester (a model), on real processes, in code that had not been released.

**How it showed.** With `prefer: broadband`, 8 of 60 flows to a cellular-only peer left by the local cellular uplink.

**Cause.** A path was ranked only by its least preferred transport, so all paths tied.

**Fix.** The most preferred transport breaks the tie.

**Test.** `TestPreferenceCountsAtOneEndAlone` failed without the fix. The script now passes.
