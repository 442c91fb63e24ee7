# Bug 67: a packet shortened a lease, and some fragments and segments were dropped

**Found by** testers of the forwarder and of the transport (models).

**Symptom.** One packet cut a lease of 1 hour to 60 s. 84 of 100 datagrams with interleaved fragments arrived. TCP with an IPv6 extension header was malformed.

**Cause.** The forwarder took a flow of a unary call for its own. First fragments shared 256 slots by their ID alone. The TUN library's segmentation omitted extension
headers from the length.

**Fix.** The forwarder's leases are marked, and only extend a client's. First fragments are found by addresses, protocol and ID. 5ccd30b had replaced the segmentation.

**Tests.** `TestPacketsNeverShortenTheLeaseOfAClient` and `TestInterleavedFragmentsFollowTheirFlows` failed without the fix.
`TestSegmentLengthsIncludeIPv6ExtensionHeaders` is newer than its fix, and I did not see it fail. The three scripts pass.
