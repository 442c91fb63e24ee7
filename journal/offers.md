# A move is an expiring offer

## Problem

At `a5dadaf`, 2% of random seeds broke a promise. A move became the flow's state when it was decided, and took effect on any later
acknowledgement. So a paused owner moved onto dead links (seed 361) and on old verdicts (204), and a target that died cost a second
verdict (145). The stated age was clamped to 10 s, so no check of it could fail.

## Design

Build A: the remote site only stores an offer, and one guard runs at the commit. Build B: one pure `Step` decides. A move still
takes two messages and two acknowledgements, because the binding replaces the old confirmation. The remote site switches one round
trip later than before, unless the offer was sent tentatively during the path's test. Critical flows do that, and so do flows that wait for a verdict.

Suite scores, simulated, 40 gateways, 3 tuning seeds, free CPU. Other changes landed in between, and seed noise is about 10%.

| | Critical | All |
|---|--:|--:|
| Before | 0.172% | 0.70% |
| First version of offers | 0.240% | 0.74% |
| Build B | 0.203% | 0.71% |
| Build C | 0.184% | 0.63% |

The first version could renew an offer with one path as both first and second. The table now refuses that.

## What failed

| Attempt | Result |
|---|---|
| After a lost disk, restore on the default path, in case the flow had moved there | A decision without 10 s of probes, in half of all seeds. Now the peer's paths, with a full dwell time |
| Commit through the journal whenever an acknowledgement is 150 ms late | A late acknowledgement is the sign of a dead target, so that brought seed 145 back. Now only if the failover had no time for a round trip when it was offered |
| Tentative offers to another site or an older peer | They travel as bindings, which delayed the flow's real binding by 2.5 s in 3% of seeds |
| Journal a commit per site, then per policy and path | Other flows were restored on offers that they had never committed. It names each flow now |
| Keep every failure confirmed, with 20 requests a second | That exhausted the probe budget in long outages. Now 8 requests, once a target exists |
| Postpone a test's requests together with its verdict | They had no slack for the receiver's budget |

`routing/flow` grew from 3,360 to 3,900 lines, with the adapter, the journaled offers and other changes. `steering` shrank from 1,550 to 1,440.

## Deep buffers

A buffer of 1.5 s fills in about 100 ms, between two probes, and that is no failure under P5. Probing every 50 ms would show it,
but after a trunk's failure all of a hub's paths are within their dwell time. So the verdict waits instead: 2.4 s after the last
delivery on a path without critical flows, and 2.8 s after its last evidence on any path whose round trip has just grown.
The first raised avoidable time of all flows in `second-fault` from 1.72% to 1.98%. `bufferbloat` at 200 gateways then violated P5 in 2 of 8
seeds, and with the second in 1 of 16. That one had a flow that had just arrived on its path.

One case cannot be decided. A path's round trip has grown to 0.5 s, and from time T no answer arrives. In one execution it has
failed, and the flow must leave by T + 3 s. In the other, buffers at both ends fill gradually to a round trip of over 3 s, and it must stay.
The gateway bets on the queue for 2.8 s plus at most 0.3 s of the round trip, so a true failure within 1.1 s of such growth can be left a few tenths of a second late.
With up to 1.1 s of the round trip, a random seed missed its failover.

## A service's failover delay

It counted from the failure of the flow's own path, while another path could deliver unobserved (seeds 1042, 1131). It now counts from
the first test of the last candidate, or a relay's last leg, at most 1 s later. Always adding that second would be certain, but would
add it to every flow of a failed data center. The other sites are tested during the delay, which recovers the time.

Builds A to C are development builds after release 0.2, whose changes the history combines in `5ccd30b`.
