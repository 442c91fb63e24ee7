# Short pauses count as probing

A model found it in simulated `random` seeds 300692 and 300930. `planDefaultPath` does not subtract stalls under 1 s from its 10 s.

Fixed. The stalls since the outage began are now subtracted, which delays the move by as much. The test was an expected failure before: `TestShortPausesDoNotCountTowardMoveToDefaultPath`.
