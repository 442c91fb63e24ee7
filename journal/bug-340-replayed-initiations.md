# Bug 340: replayed initiations kept two gateways from establishing a session

**Found by** a tester of the transport (a model), on real processes. With 200 replays a second of initiations from earlier runs, no packet passed after a restart until the replay ended.

**Cause.** A peer had one unconfirmed session. Each initiation with another boot nonce replaced it, so the real confirmation found none. Each also renewed the wait that
holds back the gateway's own initiation, and a reply to a replay suppressed the real one on its path.

**Fix.** A peer has one unconfirmed session for each boot nonce, up to 32, with random eviction beyond that. The wait starts once for each attempt, and only equal replies are suppressed.
**Cost:** the memory of those sessions, for a minute. Replays from far more than 32 runs of one site still make attempts fail by chance.

**Test.** `TestSessionIsEstablishedDuringReplaysOfEarlierRuns`, with 3 and 40 earlier runs, failed without the fix.
