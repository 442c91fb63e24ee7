# Probes for many thin flows

## Problem

`main-job-busy` has 20 times the flows of `main-job` and the same bytes. A branch's control traffic was 3.7 times as high, where the aim is twice. On [real machines](hub-threads.md) that left neither hubs nor branches any slack.
The guess had been the records of 72,000 new flows a second. A throwaway count of every message showed that those are 11%. Probes were the rest:

| Share of messages | Cause |
|--:|---|
| 35% | Every peer now has a call, at a few packets a second. That is too few to count as a stream, so its path was probed every 150 ms in both directions |
| 20% | Tests of healthy paths, and their replies. The limit of a silence came from the longest gap of the last second or two, which is the longest of about ten |

## Changes

Simulated, 160 gateways (`--scale 0.05`), seed 102, one run each, no violation. Each row adds to the one above, and other work landed between the rows.

| Change | A branch's kbit/s: `main-job-busy` | `main-job` | Its CPU in `main-job-busy`, % | Requests of tests, thousands |
|---|--:|--:|--:|--:|
| Before | 690 | 186 | 3.05 | 779 |
| A thin stream's gaps are remembered for 32 to 64 packets, up to 8 s | 625 | 187 | 2.60 | 425 |
| A probe ends a silence of the data | 584 | 187 | 2.34 | 234 |
| **No fast probes while all critical flows of a path have copies on a second** | **412** | **162** | 2.25 | 354 |
| Not kept: an irregular stream waits three more mean gaps | 390 | 161 | 2.01 | 179 |

The last saved 5%, but the median recovery from the first trunk's failure in `main-job` rose from 68 to 109 ms. That is 83 flows of one run, and may be noise.

## What stands in the way

The ratio is 2.5, partly because `main-job` gained too. Of the remaining messages, three tenths are two probes a second on each path with flows, which P3 and P6 need while its data is this thin. A fifth are the records and their acknowledgements,
which could share packets with those probes. An eighth are the fast probes of calls without a second path.

## False misses of thin streams

The sum of many thin flows has random gaps. Each was a miss, which tested the path and its alternatives at both ends: a sixth of the control packets of `main-job-busy`.
Since `377867d1` a stream remembers such a pause. With 70 gateways on a healthy network, a branch's control traffic fell from 378 to 329 kbit/s and its CPU time from 2.24% to 1.90%.
The suite's families of hard failures, one-way failures and short flows had 1.03 times the avoidable time, which is within their noise.
Sharing packets between records and probes would save about 11% more, by the count of messages. It was not built.
