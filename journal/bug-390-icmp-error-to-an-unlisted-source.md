# Bug 390: ICMP errors to a source outside the site's prefixes carried mesh payload to the carrier

**Found by** a tester of the fix of [bug 342](bug-342-icmp-error-to-the-lan.md) (a model).

**How it showed.** A LAN host with an unknown address sent full-size packets to another site. Each "too big" error followed the default route, with 516 or 1,176 bytes of payload.

**Cause.** The filter judged only the error's own destination.

**Fix.** On an uplink it also drops an error that quotes a packet to another site. The set of those addresses is anonymous, so that `nft` can load a saved ruleset.
A site with a default route of its own is exempt, because hosts on the Internet need its errors; there such a source is within the site's prefixes.

**Cost.** A second copy of the prefixes in the kernel. A port forwarding from an uplink into the mesh at any other site gets no errors.

**Test.** `TestICMPErrorsToALANHostLeaveByNoUplink` (IPv4 and IPv6) failed without the fix. The script passes.
