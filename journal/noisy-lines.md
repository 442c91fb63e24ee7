# The price of doubt

## Problem

In `noisy-lines`, ordinary loss is half of the limits, so a mean over 500 packets is often beyond them. That cost 100 GB a month on each cellular line
and 340 kbit/s of control traffic. The daily cap did not bound it: on the wire, a flow under `always` used 2.5 times a cap of 2 MB and went on.

## The budget

Copies and control packets are counted as datagrams, so no estimate of headers is needed. A count is stored 3% ahead of its use, because storing it
afterwards would let a crash loop spend without limit. With real packets the uplink carried 1.00 to 1.02 times its budget: for outbound flows, inbound flows, and with a crash every 5 s.

An exhausted uplink announces the existing state "refused", so a peer of a5dadaf stops too, even under `always`. Control packets are free while a site runs on cellular:
an hour of that would otherwise take half of the day's bytes. The scheduler's own limit on copies is gone, since they already wait behind critical originals.

## Spending less

Simulated, `--scale 0.02 --cpu-speed 100 --seed 2`, one run each. Each row adds to the one above; the three marked * were measured alone on the row above them.

| Change | Control, kbit/s | GB a month |
|---|---|---|
| None | 339 | 101 |
| On an uplink that lost packets 5 to 10 s ago, bursts and copies need significant loss | 271 | 9.1 |
| There, a test of the whole uplink needs two misses. One miss had started it every 3 s | 226 | 6.3 |
| A paused metered path is dropped, and a group's loss is news only above its usual level | 218 | 3.8 |
| Background loss no longer lowers the confidence needed for a queue | 190 | 3.7 |
| * A queue is news only above half of the path's jitter | 178 | 3.2 |
| * One path's repeated misses count once | 162 | 2.1 |
| * A miss on a non-critical path sends one request, not three | 171 | 3.1 |
| All | 150 | 2.4 |

| Attempt | Result |
|---|---|
| An allowance of seconds in doubt for each uplink | It refilled between doubts: 11 to 70 GB. Hubs own no flows, so they never spent theirs |
| Also pause copies as soon as the mean is within the limit | `light-line-loss` lost 2.4 times the critical time. The old hysteresis is what protects a flow at 1 to 1.5 times its limit |
| The old hysteresis, with significance at half of the limit | 13 GB, mostly from the first seconds, in which no older samples exist |
| Kept: that, with the whole window at the start and significance at 0.6 | 3.3 GB and 154 kbit/s |

On the suite (40 gateways, 4 seeds) the change alters the critical score by 1.04 and that of all flows by 1.00, with 11% less control traffic.
It is not free: `light-line-loss` has 1.5 times its critical time, and `bursty-line-loss` 1.3.

At `--scale 0.1 --seed 3`, from build A to build B: 95 to 3.0 GB, 394 to 193 kbit/s, and 0.013% to 0.0002% of avoidable critical time. So 150 kbit/s is missed.

## Loss that becomes jitter

With 20% loss on a line and cellular 41 ms further one way, the first copy's jitter broke a limit of 12 ms while either estimate was within it.
Dropping the faster path is no path change, so flows within their dwell time can do it. That took avoidable time from 37.5% to 2.8%, and metered data from 0.28 to 0.17 GB
(`TestCopiesOnASlowerPathDoNotTurnLossIntoJitter`'s scenario). The suite has little of this: 0.98 and 1.01.

## Resending and parity: upper bounds

Neither is built. The same simulated histories were judged again, as if the repair were instant to start and added no load. Parity was one packet in five, with no added delay.
Resending forgave all loss where two round trips and 70 ms fit the latency limit. Figures are avoidable critical time, at 40 gateways and 4 seeds.

| Family | As built | Resending on the spare path | Parity |
|---|---|---|---|
| `light-line-loss` | 0.33% | 0.06% | 0.002% |
| `light-trunk-loss` | 0.47% | 0.20% | 0.003% |
| `heavy-line-loss` | 0.062% | 0.031% | 0.062% |

Parity is the larger gain, but only if it runs before the loss is known, at a quarter more bytes for every critical flow. The lab judges a flow by its paths' loss,
so either needs a change of that definition and of the model before the suite can show it.

Builds A and B are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
