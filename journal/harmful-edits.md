# Refusing harmful edits, and undoing edits

## Problem

On real processes, each of these passed its dry run and was acknowledged: wrong endpoints for all replicas, `0.0.0.0/0` at a hub, a wrong
key for the only operator, a /25 inside another site's /24, a transport that no hub has, 50 sites on one endpoint, a shadowed policy.
The dry run looked only at one gateway's live flows, and rollback ignored the inventory. `TestHarmfulEdits` has a check for each;
with `-gateway-binary` set to 255e171, all 16 fail.

## Where the checks run

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| In the CLI or in `PlanEdit` | A client can sign its own payload, and the gateway's version may be stale |
| In `Config.Apply` | Old logs would replay to other outcomes, every rule would need a feature level, and every gateway would pay for it |
| On the leader, against the applied version | Two edits in flight can each pass: one restricts a policy to MPLS, the other removes a site's MPLS |
| On the leader, waiting for each commit | One structural edit per round trip |
| **On the leader's executor, against the applied version plus the proposals in flight** | |

A refusal before the proposal is not final for a retry, because another copy of the edit may pass later. The leader therefore commits such a
refusal as an entry that wraps the edit and its reason. Followers record it without judging, so releases may differ in their rules.

One `--force` would teach operators to pass it always, and `policy apply` already has one. `--allow` names the hazard, so
allowing a default route does not also allow a takeover.

## Stranded sites at 30,000 sites

There are 450 million pairs, but a site's reach depends only on its uplinks' networks, transports and whether they have endpoints.
Sites are grouped by that, and reach is a bit set. The first version classified every site again for each policy constraint, and took
152 ms for a site edit at 30,000 sites with six constraints. Classifying once per version gave 34 ms (one run of 20 iterations each, shared
virtual EPYC cores). A test compares the result with enumerating every pair's paths, over 3,000 random edits.

When one site loses its last uplink, all the others lose a peer too. The report names the end of each pair that loses more.

## Shadowed policies

Comparing rules in pairs misses `0-99` and `100-65535` together. Rules are boxes in six dimensions, and the search subtracts earlier boxes from the
candidate. That is exponential at worst, so it has a step limit, and containment in one rule is tested first, without a limit.
A test compares it with the classifier on one flow of every class.

## Operator keys

Recording which keys have ever signed would need replicated state, and a key that worked last year may be lost. The rule is stateless instead:
the signing key survives the edit, or the edit carries a signature by one that does.

## Reverting

- Undo records now hold old and new values of every entry. Rollback composes them as flat fields, because rebuilding each version would take 20 ms per
  inventory edit at 30,000 sites.
- Deleting a site revokes its key for ever, so rolling back an import would have burned thousands of keys. Reverts use a `remove` action that does not.
- No revert writes a key. That also lets the client check a gateway's plan before it signs, without the history.
- Wrong at first: a restored policy that had been last went after those added since, because its record had no order.

## The confirmation timer

| Option | Why not |
|---|---|
| A deadline by the wall clock | Compares two machines' clocks |
| A timer on the leader, or on each replica from when it applied the edit | Starts again at each restart, so a crash loop never reverts |
| **The wait in the configuration, and the elapsed time in log entries that create no version** | |

With the undo record in the configuration, the revert is a 9-byte entry that every gateway expands by itself, so it spreads as a delta and needs no
signature, and a group that is restored from a gateway's version still knows the wait. Later edits prune the record, so a field that was changed and
changed back stays. Two unconfirmed edits of one field are refused: whichever expired last would restore the other's unconfirmed value.

The first timer rate-limited all of its proposals together, so an expiry could wait a second behind a progress entry. The race test showed it: no confirmation ever lost.

## A series of edits that cuts off the replicas

The hazard `replica-endpoints` counted replicas within one edit. Three edits of one replica each, with swapped carriers or replaced uplinks, were
acknowledged and ended all edits, 3 of 3 times on real processes. Only a key change asked for three other live voters. Only the last option was built.

| Option | Why not |
|---|---|
| Three other live voters, as for keys | A voter may be live only through a learned or former endpoint, which a restart or three more edits remove |
| The leader's own tunnels | They say nothing about two followers, or about the leader's own endpoint |
| A settling time of 3 s after each change | A script that corrects five replicas would be refused at the third |
| A rule in `Config.Apply` | It cannot see tunnels, and releases would disagree |
| **Each follower reports the tunnels that it hears, under a digest of the hubs' addressing** | |

The digest replaces every timer: a report counts only if it was made under the addressing that the edit starts from, in-flight edits included.
Listing the ways to change that addressing found two more lockouts: removing the relay that joins replicas behind NATs, and three automatic
reverts after the old lines were cancelled. Reverts therefore go through the review queue.

Of 12 seeded series of random mistakes, each followed by a restart of all gateways (simulated, 7 sites), 3 ended all edits before and none does now.
The price: an edit may no longer change the uplinks of three replicas at once, not even to add one.

## Cost of a review

A review takes 2 to 5 ms at 3,000 sites and 200 policies, off the routing thread (`go test -run '^$' -bench Detect ./internal/config/hazard`, one shared virtual AMD EPYC core).
