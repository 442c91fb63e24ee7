# The black-box audit

## Problem

The lab's checker and the gateway were written together, and the checker's rules were changed whenever a random
seed seemed to demand too much. Something that shares none of its code had to judge the same promises on real processes.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Ground truth | The audit's own fault commands, each with the times before and after the command. A link is *certainly* dead or *possibly* impaired, and each check takes the answer that cannot accuse a gateway falsely | The lab's link model, which is the checker's. The price is no congestion: the trunks are too large to overflow |
| Time of a decision | The gateway's timestamp, checked to lie between request and reply | The time of receipt, which a 40 s pause makes useless |
| When to check | Afterwards, on a stored record, so that a changed rule can be tried on old runs (`-recheck`) | While running |
| Broken builds | One string replaced through `go build -overlay` | Hooks in the product |

## Faults of the gateway

| Check, seed | What happened | Regression test |
|---|---|---|
| symmetry, 1 | A stream got `RESTORED` but not a move 150 ms later, before it had claimed the flow. Its client kept the wrong path | `TestStreamSeesRestoredFlowFailOver` |
| flow_cleanup, 1 to 3 | An owner that restarted during a partition never got its flows back, and the peer kept their bindings | `TestOwnerThatRestartsWhileUnreachableRecoversItsFlow` |
| owner_dwell, 8 and 10 | A restored flow could move again 9 s after a move that the crash had cancelled. Flows to a service were also restored at a site that they had left | `TestRestoredFlowKeepsTheDwellTimeOfAnUndeliveredMove`, `TestServiceFlowIsRestoredAtItsLastSite` |
| owner_dwell, 24 | A restarted owner knew no round-trip time, and after 1.4 s failed a path with a steady 1.6 s | `TestRestoredFlowDwellsOnSlowPath` |
| failover, 9 | A path with a 3 s round trip was alive but never proven, so it was awaited for ever and cellular was never tried. The same faults, simulated on 160 gateways: 3,660 avoidable flow-seconds before the fix, 163 after | `TestPathTooSlowForProofDoesNotHideCellular` |
| failover, 3, 4 and 32 | After a partition the probe budget was spent, and critical flows stayed on a dead path for 6 to 16 s. A reserve for paths in use did not suffice, because requests that are always sent overdrew it too. Seed 32, 45 processes: 33 violations before the second fix and 0 after, one run each | `TestOtherRequestsLeaveBudgetForTrainThatCanMoveFlows` |

No run broke a check of P1, the version order, or P3. The final pass left [four violations](../docs/promises.md#open-violations)
open, and no rule was changed for them. In seed 31 the binding arrived as soon as the path recovered; why hole punching took 4.7 s is not known.

The second soak, alone on 8 cores, still saturated them and did not pass. The evidence on key rotation is therefore two
soaks of 21 processes. The mutant that only leaks goroutines had 0 violations of `key_rotation`, and the one that stops sending before a rotation had 1,255.

Two regression tests that were written from a guess at the cause passed without their fix. For the budget, only
printing its level at the moment of a violation (14 of 10) settled the cause.

## Faults of the audit and the lab

- **A late emulator.** The first stall detector was a goroutine that timed its own sleep. It read 0.0% while the
  emulator was 250 ms behind and dropped packets, because the scheduler favors a thread that mostly sleeps. That gave
  thousands of false violations of P4, P5 and P6. `up` now logs the lag, and the audit counts it as a stall. A small
  lab also got three emulator shards: ten hubs alone send about 18,000 packets a second. With 3,000 processes the loop that
  logs the lag was itself held up for 50 s, in which 12 million packets were dropped and 575 checks failed. The line now states its period.
- **Load.** At 4 flows a second per site, 300 processes left 8 cores no idle time, and gateways were stalled for 14% to
  32% of a run. The default became Veltora's 1.2. Runs with fewer gateways keep 4.
- **The first soak** shared an overloaded host and had no measurement of emulator lag. Each gateway stalled about 50
  times a minute and 96,000 flows failed over without a fault, so it said nothing about key rotation or timing. Its resource checks passed.
- **Rules that demanded more than is promised,** each changed after a violation and read by a second person: failover
  within 6 s for every priority (the documented hold is 20 s) and from a path that is only slow; a binding over a tunnel
  between two NATs before its hole is punched; and dwell on a path whose round trip exceeds 3 s.
- **Plain errors:** a close command sorted before an earlier move; isolation counted while a healed fault still held
  packets for 22 s; and no check for a crash, which a mutant that crashed by accident revealed.
- **A wrong exemption.** The audit briefly copied the checker's rule that a crash cancels a move. That hid both faults
  in the third row above.

## Review of the checker's changed rules

| Rule | Against the design |
|---|---|
| P3 counts from one link's onset | As strict |
| A rebooted replica is not part of the final quorum | As strict. The audit heals every fault and then reads the whole history |
| A reachable replica does not forbid the unchecked default path | As strict: P4 says "heard nobody" |
| A rolled-back gateway may be confirmed by sources that all lag | As the design, but weaker than "never moves back". A stated limit |
| A step in delay counts as a failure | Weaker. The threshold was 1 s, below the gateway's own 1.1 s, and was raised to that. It now also counts if the fault ends sooner. A stated limit |
| The return to an older path after the owner's crash is no change | Weaker. A stated limit |
| A peer behind over 3 s of delay is unreachable; a peer first heard in the last 3 s is no contact; one instant of isolation excuses a placement | Weaker than P4's 10 s of silence, which `unchecked_default` checks |
| P6 counts from a restarted gateway's first packet, and a NAT is blocked until a packet passes | Weaker: a gateway that stays silent is excused. The audit allows a fixed 1 s and 2.5 s |
| An oversubscribed host ramps up the initial flows | Changes no rule, but such a run says nothing about the cold burst |
