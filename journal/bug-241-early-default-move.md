# Short pauses count as probing

A model found it in simulated `random` seeds 300692 and 300930. `planDefaultPath` does not subtract stalls under 1 s from its 10 s.

Open, no time ([trial fix](bug-16-late-failover.md)): `TestShortPausesDoNotCountTowardMoveToDefaultPath`.
