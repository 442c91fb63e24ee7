# Bug 621: version polls stayed on a metered uplink after a repair

**Found by** a tester of the fix of [bug 555](bug-555-lagging-relays.md) (a model), on real processes. That fix exposed it.

**How it showed.** A branch behind relays of release 0.2 kept polling a replica over cellular after its wired uplink had returned: about 15 MB a day.

**Cause.** A route to a site that is not probed was searched again only when it stopped answering.

**Fix.** While that route leaves by a metered uplink, each message is followed by pings on the unmetered tunnels whose local uplink receives and whose remote one has no NAT, and an answer replaces the route.
Starting the usual search instead was tried first. It would ping the metered uplink too wherever the wired one is on another network.

**Test.** `TestLearnedRouteLeavesAMeteredUplinkAfterARepair` failed without the fix. The script passes.
