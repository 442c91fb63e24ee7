# Wire versions and feature levels after 0.3

## The problem

Path groups need a new header in every data packet, and grants, routes and enrollment need new messages and fields. They are finished at different times, and main must route throughout.
Meanwhile wire version 2, which only release 0.2 (`a5dadaf`) speaks, caused parts of nine open bugs, among them a repeated keystream and a denial that could be bypassed.

## The decision

| Addition | Negotiated by | Why |
|---|---|---|
| Fields and rules of the configuration | Feature level 5 | Replicas must agree on every edit |
| A finished control message | The feature level in the peer's handshake | It need not wait for the flow header |
| The flow header | Wire version 4, `wire.GroupVersion` | It changes every data packet. `wire.MaxVersion` stays 3 until gateways use path groups |

The alternative was one wire version for each addition. It would have left versions that no release ever spoke alone.

## What went with version 2

- The cipher without its outer layer (part of bug 53), and counters without a DSCP.
- The forwarder's guess of an initiator from the ports, also for 130 minutes after an upgrade (bug 6), and the bindings that it kept for such a peer (273).
  The price: a site that goes from 0.2 straight to this release cuts the connections that are open under a one-way denial. An upgrade through 0.3 does not.
- Offers that only the journal stored, and bindings without a suspension (337) or a tuple's proof (most of 85).
- The command's planning at a replica for an older gateway (255), and previews around older hubs. No release can go back to 0.2 any more (661).

The tests of those mechanisms went with them. Six had a subject that remains, and were kept without the old peer:

| Test | Now |
|---|---|
| `TestBindingOfALaggingGatewayResumesNoDeniedConnection` | The server's gateway only lacks the denial |
| `TestReopenedTupleOfABindingWithoutAProofGetsOne`, `TestTupleWithAnotherDestinationReturnsWithoutItsProof` (bug 85) | The test deletes the proof, which a change of key would void |
| `TestFlowFollowsAServiceThatWasDeletedWhenItsDiskWasLost` (bug 410) | Neither end has seen the deletion |
| The two tests of commands through a gateway of the previous release | They run 0.3, and the rollback across a restore must succeed |

Readers of stored data are unchanged.
