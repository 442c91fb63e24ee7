# False uplink verdicts, closed NATs, cellular and herding

The developers (models) documented these. All are open, no time.

- An uplink's test asks only peers that are already probed: `TestRemoteFaultsAreExpectedToMarkWorkingUplinkDown`.
- Above 64 sites, a restarted site without a relay opens no NAT: `TestNATOfRestartedTargetIsExpectedToStayClosedInLargeMeshWithoutRelays`.
- The slow return from cellular and the herding seeds were not reproduced, and have no test.
