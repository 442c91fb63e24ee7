# Bug 670: tunnels between two NATs made a working carrier a suspect

**Found by** `TestFleetQuery/dead_replicas`, after other fixes had changed its timing. Seen only in the simulator.

**How it showed.** With all replicas dead, `fleet` reported "tunnels down on 3 of 13 uplinks" for a cellular carrier without a fault.

**Cause.** Searches had probed tunnels from those uplinks to uplinks behind other NATs, which had never opened. The peers answered on other tunnels, so each counted against the carrier.

**Fix.** A tunnel between two NATs counts only once it has answered.

**Test.** `TestTunnelBetweenTwoNATsCountsOnlyOnceItHasAnswered` and the test that found it failed without the fix.
