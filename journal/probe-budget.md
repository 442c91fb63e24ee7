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
