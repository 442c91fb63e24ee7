# Bug 39: an uplink whose port could not be bound prevented every start

**Found by** testers of the operator's tools and of replication (models).

**How it showed.** An edit added an uplink with port 747, or with the port of another uplink. The next start exited, so no correction could arrive.

**Cause.** Any refused port was fatal at the start, wherever its number came from.

**Fix.** It is fatal only if `listen` in the settings names it, or if every uplink's port is refused. Otherwise the uplink is `absent`, with its cause.
Uplinks with a settings entry bind first, so an added one with a lower index cannot take their port.

**Test.** `TestUnbindablePortOfTheInventoryPreventsNoStart` failed without the fix. Both scripts pass.
