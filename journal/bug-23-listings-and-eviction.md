# Bug 23: remote listings hurt calls, and an overflow evicted the smallest sender

**Found by** a stress tester and a reviewer of the design (both models).

| Symptom | Cause | Fix (5ccd30b) | Test |
|---|---|---|---|
| During `flows --gateway`, a call had a p99 of 232 ms and lost 1% | Long control messages bypassed the scheduler | Their fragments wait for critical packets | `TestRemoteListingDoesNotDelayACall` |
| After a rate cut, one host lost its only packet while another kept 186 | Once the cached largest member was empty, the next to be served was evicted | The largest flow of the largest host is | `TestOverflowAfterRateCutKeepsTheSmallestSenders` |

The first test fails on `a5dadaf`, with 18 of 705 packets lost. With the round robin of `a5dadaf` put back, the second fails as in the table, and so does `TestEvictionTakesTheLargestFlowOfTheLargestHost`.
The tester's script now shows no loss, and a p99 of 39 ms.

**Cost.** A listing is slower beside a call.
