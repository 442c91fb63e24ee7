# Second failures, and the other slow cases

All figures are simulated, with 40 gateways and the hub load of 3,000 unless stated.

## Problem

In the families `triple-failure` and `second-fault`, the flows that moved last had moved before. The first failure's flows left after 0.3 to 1.3 s, and those within their dwell time after 2.7 to 3.1 s.
A standby hid that wait, but not for a flow whose only alternative was relayed, or metered at priority 4 to 7.

## The end of a dense stream as a verdict

The [deadline](one-failure-deadline.md) waits 2.8 s, because a queue that fills between two packets looks like a failure and P5 calls it none. Pairs already took 1.1 s of silence in a dense stream as proof.
To imitate that, a queue must grow ten times faster than time passes. Then the load is over ten times the capacity, the buffer is full within a third of a second, and the link drops nine packets of ten, which P5 does call a failure.
Only a burst that ends just as it has filled over 1.1 s of buffer is left. That argument does not depend on a second path, so the rule now applies to every flow within its dwell time, unless the path has shown a queue.
A flow with one path also needs the inbound direction to stay silent. Without that condition, `bufferbloat` seed 16 once moved a flow behind a queue of 1,050 ms in each direction, presumably by this rule.
The families below were measured before it was added.

| Alone | Before | After |
|---|--:|--:|
| Second failure under a 5 Mbit/s stream, only cellular left, in virtual time | 2.8 s | 1.25 s |
| Avoidable time, critical / all: `second-fault`, 6 seeds | 1 | 0.95 / 0.94 |
| `triple-failure` | 1 | 1.00 / 0.96 |
| `flapping` | 1 | 0.86 / 0.95 |
| `bufferbloat` | 1 | 1.00 / 1.00 |
| False failovers, and violations, in those 24 runs | 124, 0 | 124, 0 |

The gain is small, presumably because most paths of those families carry thin streams, and one that flows have just taken has no history. The silence of all streams on a link would be as good a proof,
and a hub sees it for its trunks. Its notice would have to keep reporting that silence for 1.1 s, which was not built.

## A relayed standby

If no tunnel can be the standby, a relayed path can, once it has answered during the silence. It needs no search of its own, because the owner's failover is already testing it.
No hub sees a relay's trunks, so only priorities 0 to 3 and light loads of an unshared fault get one.

| Alone | Before | After |
|---|--:|--:|
| All tunnels fail within the dwell time, in virtual time: no delivery for | until the verdict | 0.49 s |
| Avoidable time, critical / all: `triple-failure`, 6 seeds | 1 | 0.95 / 0.91 |
| `second-fault` | 1 | 1.07 / 1.00 |
| `hard-failure` | 1 | 1.05 / 1.00 |
| `one-way-failure` | 1 | 1.00 / 0.98 |

Only the two ratios of `triple-failure` have intervals that exclude 1. Metered standbys stay limited to priorities 0 to 3, because copies of transfers would spend the day's budget in seconds.

## Testing the alternatives together

See [bug 802](bug-802-restored-on-a-dead-path.md). With the fixes of bugs 543, 803 and 880, it changed the avoidable time of six families with four seeds by a factor of 0.99 [0.93, 1.08], and the critical one by 1.03 [1.00, 1.3].

## A new flow across a link that is down

In `main-job --scale 0.03 --hub-load 3000`, 4 of 5,889 opens took over 0.6 s. Three, with up to 3.1 s, waited for a data center that was dead until the end of their wait.
The other crossed a dead trunk and took 0.84 s. That is one test of the default path, which `TestFirstFlowTakesATrunkThatHasJustBeenRepaired` needs: P4 demands that path if it answers.

## Reported loss and moves for cost

One peer's report of loss on a trunk could move a flow for `lower_cost` although its own path had lost nothing. Such a move now waits for a loss on the path itself.
Three families of loss with four seeds had 1.01 times the avoidable time.

## Not fixed

| Bug | What stands in the way |
|---|---|
| [16](bug-16-late-failover.md), [18](bug-18-second-path.md), [243](bug-243-deep-buffer.md), [321](bug-321-slow-default-path.md) | Each has two executions that the gateway cannot tell apart |
| [469](bug-469-relay-from-cellular.md) | Asking every relay took 3.18 s. The cut-off site could search instead, once for all its owners. By calculation that takes as long, because the relay still needs a handshake with the cellular source |
