# Bug 57: ICMP errors put decrypted payload on an uplink

**Found by** a tester of the forwarder (a model).

**How it showed.** Under a hub's default route, a branch whose LAN was down sent 61,040 payload bytes in cleartext in 6 s.

**Cause.** The kernel routes an error before it selects the source address, so the exemption of the host's own traffic applied.

**Fix.** Rules send the host's ICMP errors to the mesh's default route, unless they come from an uplink's address. They select the type through the destination port,
which shares its bytes in the kernel's lookup key. Routing all ICMP there would have made the host's own pings depend on the mesh.
Independently, the filter drops an error that quotes a packet to the site's prefixes and is bound for a mesh prefix by another interface.
So a one-armed gateway under a default route sends no ICMP errors into the underlay.

**Test.** `TestICMPErrorsAboutDecryptedPacketsStayInTheMesh` failed without the fix. The script passes.
