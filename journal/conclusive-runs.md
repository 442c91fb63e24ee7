# Judging promises on hosts that are late

## Problem

Virtual machines lose up to 65% of their CPU in bursts, so a run on hundreds of them is never `valid`. A stalled host looks like a failed
site, and the checker then reported correct failovers as violations of P5.

## Options

| Option | Why not |
|---|---|
| Widen the tolerance of every check to the worst stall | One stall of 1 s anywhere would hide every failover that is under 1 s late |
| Put the disturbances in the only ground truth | A disturbance says what may have happened. Taken as fact, it excuses checks silently and fails others falsely |
| Skip every check near a disturbance | With 1,000 hosts most checks are near one, and a stall of 50 ms would excuse a failover that is 10 s late |
| **Check without the disturbances, and repeat only the failed checks with their worst effect** | Chosen. A run without failed checks costs almost nothing more |

A pause of a destination ends a period of delivery, and so restarts the 3 s of `failover`. Frequent stalls of 30 ms would then
excuse any delay. So a stall under 100 ms, which cannot fail a path, counts only by its length.

## Is it as strict?

21 real processes in four labs on one loaded machine, 48 s with two uplink failures and a delay, one run each. Nine times, one lab and its gateways
were stopped with SIGSTOP, for 0.05 to 2.5 s. Cells are violations / undecided checks. No run was valid or conclusive.

| Gateway | `dwell` | `symmetry` | `failover` |
|---|--:|--:|--:|
| Unmodified | 0 / 226 | 0 / 6 | 0 / 4 |
| Dwell time of 3 s | **499** / 1,411 | 0 / 11 | 0 / 2 |
| Ignores its peer's moves | 0 / 88 | **921** / 336 | 0 / 5 |
| Dwells on a failed path | 0 / 0 | 0 / 5 | **65** / 117 |
| Sleeps for 4 s by itself, now and then | **22** / 350 | **20** / 35 | **3** / 43 |

`TestOnlyRecordedStallsExcuseSlowGateways` and `TestLateFailoverIsViolationDespiteStalls` repeat this in virtual time.

## Independent review

A reading of build A against the contract found that a gateway's own notification lag widened every check's tolerance, by up to 1 s.
A check that needs over 50 ms of it is now undecided. The runs on many machines were checked before that change. Its other findings on late hosts:

- A gateway that saturates its host makes the lab late, which could hide its violations among the undecided 1%. Counting those checks as violations
  would accuse a gateway of a fault that the lab applied late. So one such check makes the run inconclusive.
- Overlapping stalls were merged, and counted as one pause once they totalled 100 ms. Each now counts by its own length.
- The two passes were matched by count, and now are by the time of the check.

The exemptions that it found are in [rare-violations.md](rare-violations.md).

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
