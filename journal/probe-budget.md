# The check storm

## The problem

The first runs of 310 real processes on 8 cores collapsed and never recovered, although the steady load is 3 cores.
The burst of handshakes at the start made ticks late. Late probes started checks; checks woke both ends, at about
150 µs a wake-up; ticks got later. The simulator could not show this, because computing takes no virtual time there.
A real gateway on a saturated link or a starved CPU would do the same, so it was fixed in the gateway.

## Steps

`uplink-failure`, 310 processes, 8 virtual cores, one run each. None of these runs was valid; they show the overload.

| Change | Control traffic | Branch CPU | False verdicts | Recovers |
|---|---|---|---|---|
| None | 507 kbit/s | 1.67% | 146 (most flows never got a path) | No |
| A budget for unscheduled probes; timeouts grow with false suspicions | 348 kbit/s | 1.42% | 6,409 | No |
| While timeouts are long, checks wake nobody; a stall starts no checks | 168 kbit/s | 0.52% | 0 | Yes |

The wrong guess was that packets were the cost. Limiting them was not enough: the wake-ups were. Starting a check on
every path in use after a stall had looked careful, and was the strongest amplifier.

## Amplification at 3,000 processes

The budget bounds a storm, but its burst is ten seconds of a gateway's normal traffic. Counting packets by call stack in the
simulator (310 gateways, 100 ms tick) showed what a short lag of the whole host sets off. A branch normally receives 136 a second.

| Packets per second and branch, over the next 2 s | 80 ms more each way, for 0.3 s | 240 ms, for 0.5 s |
|---|---|---|
| Before | 204 | 706 |
| Idle checks wait, trains end just in time, fewer expedited reports (measured together) | 184 | 626 |
| Only critical flows search for cellular and relays at once | Not run | 469 |
| As built | 181 | 442 |

Deferring every idle check cost detection time: the median recovery in `herd` rose from 490 to 575 ms, because a check also
yields loss samples. Checks are now deferred only when over 3% of the paths have one. The later search costs flows that are
not critical about 350 ms in `last-uplink`. Over eight seeds, the critical p99 after a trunk failure averaged 459 ms before
all these changes and 489 ms after.

| Wrong guess | What happened |
|---|---|
| Checks between relays are idle too | `dark-datacenter`'s median went from 232 to 696 ms: the relays' verdicts are what tells a branch that a site is dead |
| A longer first timeout ends the storm of a slow start | 10% fewer packets in its first 2 s, and a quarter of the urgent ones in the next |
| False suspicions lengthen timeouts soon enough | They follow the checks that cause the overload. A gateway's own late wake-up comes first, so that now lengthens them |
