# Bug 7: one key could protect over 2^28 packets

**Found by** a reviewer of the design (a model), by calculation. It needs 5 to 10 Gbit/s between two sites, and was never observed.

**Cause.** Keys rotated after 2^31 packets of one stream, or after 5 to 10 minutes. The limit of AES-GCM applies to all streams of a key together.

**Fix** (5ccd30b). Packets are counted for each key. **Cost:** more handshakes at such rates.

**Test.** `TestKeyLimitCoversAllStreams`. Seen to fail with the fix disabled.
