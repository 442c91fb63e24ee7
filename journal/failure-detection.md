# Failure detection

## The problem

Critical flows must be off a dead uplink in 250 ms, on 200 kbit/s of probes for about 110 tunnels. A false verdict must
not move a flow within its dwell time (P5). These pull apart: after 120 ms, a failure and a step in delay look the same.

## Decisions

**One packet per interval and direction.** A request and a reply per end would be four packets a second per tunnel,
260 kbit/s before any fast probing. Each end instead echoes the other's newest probe with its hold time: 127 kbit/s.

**Announced arrivals, not silence.** Each probe says when the next is due, so the first miss is evidence. On a private
uplink the first missed arrival comes 18 ms after the failure on average.

**Two verdicts.** First placement is not a change, so most flows may move at any time, for any reason. They move on the
fast verdict, `down`. Only flows that moved in the last 30 s need `failed`.

What each part gains alone (simulated, 608 gateways, seed 1; recovery p99 in ms):

| Variant | `uplink-failure` critical | All flows | `busy-trunk-failure` critical | kbit/s |
|---|---|---|---|---|
| Complete | 264, 293, 234 | 259, 376, 239 | 364 | 167 |
| Without uplink verdicts | 481, 447, 448 | 2051, 2521, 2037 | not run | 168 |
| Without 150 ms probes on critical paths | 262, 405, 234 | 256, 458, 236 | 1116 | 128 |

## The floor

Evidence (a 100 ms spike must pass), plus notice (one way, if the peer owns the flow), plus binding (one way).

| Fault | Floor at the median | Floor at p99 | What is left |
|---|---|---|---|
| Uplink | 100 + 12 + 10 = 122 ms | About 1% of critical flows cross the Atlantic and are owned by the far end: 100 + 150 = 250 ms | The wait for the first missed arrival |
| Uplink, outbound only | Both directions may spike: 222 ms | 350 ms | One tick |
| Trunk, core | Half a probe interval + 100 + 15 = 190 ms | 150 + 100 + 2 × 65 = 380 ms | A tick, and a second probe after a loss |
| Dark data center | As trunk, plus a round trip to two relays | About 420 ms | A tick |
| Last uplink | 122 + a cellular round trip and a half = 230 ms | A second failure within the dwell: 120 + 550 + a round trip and a half = 780 ms | One query interval |
| 10% loss | 15 pooled losses in about 100 ms, + 115 ms for reordering + two reports | About 350 ms | Ticks at three gateways |
| Delay, jitter | 240 ms of samples + the longer round trip | About 700 ms | Paths whose mean is close to the limit need more samples |

## What failed

- **A path that was just checked on demand announced no next probe.** If it died in the next second, nothing was ever
  overdue, and a flow stayed 21 s. The sender now expects an answer to the rate that it asks for.
- **650 ms of silence for `failed`.** Random scenarios with one-way delay steps of 700 to 1,000 ms broke P5. Waiting
  1.1 s would have cost `last-uplink` its target, because an estimated 7% of its critical flows fail twice. The peer now
  confirms over another path that its direction is silent too; then 550 ms each way is enough. Critical p99: 822 ms.
- **One spike tolerance instead of two when inbound packets are on time.** It cut the outbound-only median from 250 to
  150 ms, and raised false verdicts under 25 ms of jitter from 5 to 98 (608 gateways). Reverted.
- **Three requests on a lossy path.** At 5% loss, `herd` had 342 false verdicts. Lossy paths now need eight.
- **An old `failed`.** After a long partition the first path to return took the flows of the others. A verdict older
  than 1.5 s is now repeated before it moves anything.
- **A verdict on old requests.** The train ended about 700 ms before its verdict, so a path that recovered in between
  still failed (`random`, seed 378). One more request now leaves one timeout before the verdict, which is no later for it.
  In seed 85 a round trip took 15 s: every echo was older than the window, and was ignored. Such an echo now blocks
  `failed` for 9.6 s. That alone was not enough: another path, with a timeout of 11.6 s, failed on requests sent to a hub that
  had restarted 6 s before the verdict. A path with a round-trip time of 2.5 s or more now stays `down`, so if it
  really fails, its flows wait for the end of their dwell time.
- **A fixed 140 ms search before a service changes site.** p99 was 666 ms, and too short for a distant relay. Asking
  the relays whether they reach the site is both faster (456 ms) and safer.
