# Real-time tests that failed by chance

## The problem

Full runs of `forwarder/e2e` failed in different tests, and their gateways logged stalls of up to a second. The guess was that the machine stalled.

That guess was wrong. Those stalls end at `gateway started`: the core's clock starts before the sockets are bound and the heap is tuned, so a slow start reads as one.
The failures came seconds later, and each had a cause of its own. All figures are real processes on six cores of a shared virtual machine.

| Test | Cause | Fix |
|---|---|---|
| A local route within a remote prefix | [A leak](guard-filter.md#a-crash-just-after-an-edit) | In the gateway |
| The data center's start | keepalived ran `service drain` and `undrain` out of order | The setting `virtual_address` |
| A listing beside a call | After one timeout the transfer took a relay, and relayed fragments bypassed the scheduler | They are scheduled too |
| The lab's rolling upgrade with packets | Under the race detector and beside other load, the emulator fell up to 4.9 s behind, so edits timed out | None. As an ordinary build it passed 3 of 3, but 1 of 3 under load violated P1 and P6 within 2 s of a restart, for an untraced reason |
| The data center's outage of 1.18 s | Not reproduced. Probably the kernel's RTNL lock | The test runs alone |

## The listing

It failed in 1 of 8 runs, and in 2 of 3 with the peer stopped for 120 and 250 ms. A capture showed control packets to a relay at over twice the line's rate.
They looked like the bindings of 3,000 flows that fail over, but with those flows pinned to one path it still failed in 2 of 4. With the fix it passed 5 of 5.

## The outage

keepalived hands over once the killed gateway's device is gone. Samples of that process's kernel stack, as the mean of eight kills:

| Load beside it | Waiting in `tun_chr_close`, which takes the RTNL lock | Waiting for the disk |
|---|---|---|
| None | Under 4 ms | Under 4 ms |
| Six busy loops | 31 ms | Under 4 ms |
| Two writers with `fsync` | Under 4 ms | Under 4 ms |
| Twelve loops that create namespaces | 48 ms | Under 4 ms |

All namespaces share that lock, and the failed run had 16 meshes starting and ending on 32 cores. At most eight now run at once.
In three runs under each load the outage stayed between 90 and 600 ms, so the lock is a measured cause of delay but not a proven cause of that failure.

## What remains

While other work loaded the machine, a real-time thread on each core woke up to 155 ms late, mostly with the time counted as stolen. No test can exclude that.
Stopping a gateway for 250 ms is a quick way to see whether a test, or the gateway, survives it.

With every gateway stopped for 60 to 200 ms about every 8 s, one run of `forwarder/e2e` without its three congestion tests failed only the daily budget:
a flow that starts during a stall can take the metered uplink, where the test counts it as copies.

## A slow start read as a violation

The upgrade test failed when a process took 0.4 to 1.7 s to start. The history merged the packets of the old and the new process into one period, so P6's second
began with the restart and not with the first packet. An edit sent before the API listened counted as unknown. With starts delayed by 1.3 s, a run had 56 violations
of P6 and one of P1 before build A, and none after it. A delay of 3.5 s still violates P6.

## The trunk that shrinks

With 12 runs at a time on 6 cores, its test passed 45 of 48 times. Deferring a queueing path's failover to about 2.7 s gave 46, a shorter queue behind rate limits 46,
and both 48. That proves no gain, so neither was committed. With 10 at a time on 8 cores it passed 10 of 10, and it now runs alone.

## A kill before the gateway had read the host

`TestForeignRuleLeaksNoHostPacketToASharedPrefix` failed once in CI, and 4 of 56 runs hung with 16 at a time on ten cores. It adds routes to a carrier's resolvers, submits an edit and kills the gateway.
The pass for an edit does not read the host, and the pass that does can wait for up to 3 s after the previous one. So the killed gateway's guard did not know the resolvers, and dropped the queries to them, which is the safe result.
The test now waits until the filter has them, as its sibling for the address space does. Its faults and assertions are the same, and 128 of 128 runs passed.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
