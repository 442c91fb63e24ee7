# Bug 342: ICMP errors carried a LAN host's payload to the carrier

**Found by** a tester of the forwarder (a model).

**How it showed.** With a carrier's route for the LAN's prefix, or another program's rule, each "fragmentation needed" to a LAN host left by the uplink with 516 bytes of its payload.

**Cause.** The error took the uplink's address as its source, which the filter accepted as underlay traffic.

**Fix.** The filter drops an error to the site's own prefixes on an uplink, unless `cleartext_routes` permits it or it quotes a packet to an uplink's address.

**Test.** `TestICMPErrorsToALANHostLeaveByNoUplink` (IPv4 and IPv6) failed without the fix. The script passes.

A first attempt looked the quoted address up in a set, and `nft` could not load the saved ruleset. The older rules for errors under a hub's summary had the same fault, so they compare prefixes now.
