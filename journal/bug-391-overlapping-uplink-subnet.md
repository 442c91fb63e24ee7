# Bug 391: bug 342 remained if an uplink's subnet overlapped a remote prefix

**Found by** a tester of the fix of [bug 342](bug-342-icmp-error-to-the-lan.md) (a model).

**How it showed.** With an uplink in the subnet of another site's LAN, errors about packets to that LAN still left by the uplink.

**Cause.** The fix exempted every error that quotes a packet to an uplink's subnet, although forwarded packets to that subnet go to the mesh.

**Fix.** Only a quoted packet to an uplink's own address is exempt.

**Test.** `TestICMPErrorsToALANHostLeaveByNoUplink` has such an uplink, and failed without the fix. The script passes.
