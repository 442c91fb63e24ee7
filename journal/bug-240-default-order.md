# A flow skips its preferred default path after an outage

A model found it in simulated `random` seeds 300598, 300769 and 301198. `RecoveryTime` is 0 for a path that was down before its first answer, so the flow does not wait for other tunnels. Seed 300065 has another cause, a slow hole punch.

Fixed. A first answer after `down` now counts as a recovery, unless it was only slower than the initial timeout. Such a flow can wait up to 1 s longer for its first path. The test was an expected failure before: `TestDefaultOrderWaitsForTunnelsOfSiteThatFirstAnswersAfterOutage`.
