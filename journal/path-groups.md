# Path groups and the connection table

**State.** `routing/pathgroup`, `dataplane/conntrack`, `sys/mappedfile` and the records of wire version 4 are built and tested beside `routing/flow`. No gateway uses them yet,
except for `conntrack.FragmentTracker`. [The switch](#the-switch) is the plan.

## Problem

At `ea1317e`, with real packets, a hub drops packets at 229,000 flows, a flow takes 1.3 to 1.6 KB, and each new one waits for two syncs and writes 25 KB. 100,000 flows need 7.8 s to deliver again after a restart
on lines of 10 Mbit/s. The cause is that a packet does not name its flow. So each flow is signalled, stored and restored alone, and its initiator is guessed. That accounts for 104 of 331 bug files (a model-made classification).

## Design

A group is a class of flows with one set of paths and one dwell time. Each packet carries its label, epoch, segment and initiator. A connection refers to its group by a handle, so a move changes one pointer.
The package comments have the rules. These are the choices, with the alternatives that were considered but not built:

| Question | Chosen | Alternative, and why not |
|---|---|---|
| A move without an offer | The guard needs an answer on each added path within 250 ms, and its refusal sends the probe. All groups share it. An urgent failover falls back to P3's 2.5 s | P3 alone is seed 145 of [offers](offers.md): 21 of 40 seeds then move onto a path that has been dead for over 300 ms |
| After a reboot | The remote sites return their mirrors, and the owner adopts them under their labels. A query by tuple then finds a connection's group | Queries alone: a download whose path dies during the reboot never shows a packet, so nobody would move it |
| Labels across reboots | A random start. A mirror with a higher epoch is returned, and the owner skips past it | A boot nonce in each record, which packets cannot carry anyway |
| Epoch | 8 bits everywhere, by the same repair | 32 bits in records, which a mirror built from packets cannot extend |
| Late records | An update older than the last removal creates nothing, and is deferred | Tombstones: 700,000 of them at 72,000 closes a second |
| A new version | It suspends joins, but a placement on the same paths reuses the group. A member carries its own version | A group for each version: 332 instead of 253 groups, and twice the group moves (below) |
| Rates | Each end measures or sums them | A rate in the group's record, which every join would change |
| A split | The child copies its parent until both it and the flow are acknowledged | At once: a move of the parent can overtake the split, and the far end then goes there and back |
| Torn writes | Groups go through one journal slot. A torn connection counts as lost state, which fails closed | Two copies of each slot, at twice the memory |
| A flood from forged addresses | Hosts and sites have dynamic shares in a count-min sketch. A small host replaces an unanswered connection of a large site | A map of hosts, which the flood itself would fill |
| A denied first packet | Leaves no state | An entry for it, so that a denied scan fills the table |
| Memory | Blocks of 32 KiB, allocated before their first store. Beyond a full file system they are heap, and the next start counts as a reboot | A sparse file, which raises SIGBUS |

## Measurements

The tables alone, without decryption and system calls, so **none of these is a figure with real packets**. Commit `78abb21b`, an otherwise idle virtual AMD EPYC, median and range of six runs.
`go test ./internal/dataplane/conntrack -run - -bench Hub -benchtime 1x` under `taskset`: 2 million TCP connections of 3,000 sites in 90,000 mirrors, 200 policies, files on tmpfs.

| | 2 cores | 8 cores | Aim |
|---|--:|--:|--:|
| New flows a second | 768,000 (682,000 to 845,000) | 1,051,000 (790,000 to 1,186,000) | 200,000 on 8 |
| Replies a second, each to another flow | 2.2 million (1.8 to 2.5) | 6.7 million (4.1 to 7.4) | |
| Restart, until both tables can forward | 433 ms (396 to 561) | 377 ms (266 to 398) | well under 500 |
| Bytes for a flow, heap and files, with the mirrors | 182 | 182 | 400 |
| Expiries a second, on one core | 3.7 million | 3.6 million | |
| One garbage collection | 13 ms | 7 ms | |

New flows hardly gain from cores. That was not traced; the candidates are the slot allocator's lock with its `fallocate`, the directory's lock for new mirrors, and the shared counters.
About 40% of a restart is the serial restoration of the mirrors (one profile on a busy machine), of which half was the growth of a slice that is now allocated once.

`go test ./internal/routing/pathgroup -run - -bench .`, two cores, both ends and the test network together:

| | Time | Bytes of messages |
|---|--:|--:|
| Failover of a group of 100 members | 3.6 µs (3.3 to 4.1) | 35 |
| The same with 1,000,000 | 4.0 µs (3.2 to 7.6) | 35 |
| A member's open and close, among 100,000 | 3.7 µs (3.2 to 4.0) | 25 |

Expanding a move into an event for each member is left to the Flow API, and does cost time for each.

### How many groups

`main-job-busy --simulate --scale 0.1 --seed 102` (310 gateways, one run), with a throwaway counter that replayed the flow table's events as groups. Means for a gateway at the end, after 45 edits and three faults.
The counter ignores rate caps, splits and the 60 s for which an empty group stays, so it is a lower bound.

| A group is | Groups with flows (461 flows) | Opened (2,161 flows) | Moved (162 flow moves) |
|---|--:|--:|--:|
| Today's `flow.Group` | 240 | | |
| **Built:** destination, policy and paths | 253 | 960 | 45 |
| The same for each version | 332 | 1,146 | 86 |
| Without the policy, the bound of any sharing | 93 | 139 | 25 |

So groups are over half as many as flows, but only 5% more than steering visits today. Merging policies would save at most 63% of them, and a policy is what ranks the paths and sets the priority. That was not built.
Instead, consecutive records share their decision on the wire, so a further policy's group takes under 4 bytes in a failover. A group's own record, its close and a refresh each minute add to the cost of
short flows of rare policies. If control traffic exceeds its budget, lengthen `refreshInterval` and `IdleTimeout` first.

## Checks

`model/group.pml` has 475,922 states with three moves and two crashes or reboots, and no violation. It fails without each of eleven mechanisms. It omits splits, members and pairs.

`TestRandomFaultsKeepDwellAndSymmetry` runs both tables at both ends, with up to 15% loss, reordering, failures, splits, crashes and reboots, under a selector that ignores the dwell time.
With `-seeds 1000` it had 179,000 moves, 87,000 of them within the dwell time, 51,000 restorations after a reboot, 20,000 splits, and no violation of P5 or P6. Its prober is a model, it has no pauses,
and it leaves flows that both ends forget to `TestFlowThatBothEndsForgot`. Seeds 145, 204 and 361 belong to the whole gateway, so `move_test.go` has their situations, and the switch must run the seeds themselves.

| Mutant of the Go code | Failing seeds of 40 |
|---|--:|
| The dwell time is not stored | 34 |
| An adopted group has none | 33 |
| Any packet sets the epoch | 24 |
| A move needs only P3's round trip | 21 |
| The dwell time counts from the move | 3 |
| A late split is applied | 0; `TestLateSplitDoesNotTakeAFlowBackToItsOldPath` was added for it |

What the tests found in the first version:

| Fault | Fix |
|---|---|
| A rebooted far end acknowledged a split for a connection that it had not seen, and then learned the parent from a late answer. With a silent client the ends differed for good | The split creates the connection |
| The same, if it lacked the parent's mirror | The record is deferred |
| A crash soon after a reboot ended the minute of doubt, so forgotten UDP flows looked new | That flag is in the mapped file |
| A held packet counted twice, so answered DNS did not end | It counts when it passes |
| A search of 16 hash chains for a victim failed at random under a steady flood | It goes on until it has 8 candidates |

An independent, model-made review read `conntrack`, most of `pathgroup` and the forwarder's fix of bug 395. It did not read the outbox, members, queries, the model or the codecs.

| Finding | Fix |
|---|---|
| Under a one-way denial, ACKs from forged addresses filled the table with denied connections that nothing could evict (reproduced) | Denied TCP that has passed no packet is evictable |
| The guard took the unchecked default path as soon as no path was live, and left P4's 10 s to the selector | It reads `Evidence.SiteSilence` |
| A decision without measurements never expired | Its own time counts |
| A fragment could take the tuple of a much older datagram with its ID | First fragments expire after 1 s |

## Limits

- A denied UDP flow is never evicted. While both ends are in their minute of doubt, a flood of them from forged addresses can fill its site's share.
- A late `RecordReturn` revives a closed group, without flows, until it is idle for a minute.
- A cookie has no expiry. A site that once answered a tuple can present it again, though never for a SYN or an echo request.
- A local address that several sites serve is believed without a cookie if its host sent first, because those sites share no key. Clusters should end that.
- A mirror that has seen only packets has no policy or service. If its owner reboots before the record arrives, the group is adopted under `default`, with its site as destination.
- A packet at the instant when its idle group ends may take the old mirror until the close arrives.
- A flow that is held for a query waits a round trip. That is every new UDP flow in the first minute after a reboot, and from a shared address always.

## The switch

Steps 1 to 5 touch different files, and can run at once after step 0. Wire version 4 is advertised only in step 6.

**0. The seam** (first, by one person). `routing/flow` becomes the Flow API's layer over members, and keeps its exported `Info`, `Event`, `Request`, `Open`, `Close`, `Renew`, `Find` and `Scan`.
So `server/apiserver`, `server/history`, `daemon/loop` and `lab/simulator/client.go` keep compiling. `gateway.go` creates a `pathgroup.Table`, calls `Start`, `Advance`, `SetConfig` and `SetProvisional`, and `dispatch.go`
and `gateway/shard` route `ProtocolPathGroup`, `HandlePeerRestart` and `HandlePeerReady` as they do for flows. The simulator and `gatewaytest` keep a `mesh.HeapMemory` across a crash, and replace it at a reboot.

**1. The Flow API's layer** (`routing/flow`).
- Keep `open.go` (pending queues, `placeAtFormerSite`), `classify.go`, `lease.go`, `denial.go`, `event.go`, `activity.go`, `load.go` and `deleted_service.go`'s mapping by name. A placed flow is `Directory.JoinGroup` or `OpenGroup`, then `AddMember`.
- Expand `EventChanged` over `Group.Members` into moved, rebound, second-path and suspension events, at most `workLimit` in a wake-up, with the move's time. The version is `Member.Version`. The owner's event now precedes the far end's.
- `EventJoined` of an owned member is `EventRestored`, with the orphan lease. An inbound one is judged by `FindDenial`, and ended by `RemoveMember`.
- For a minute after a reboot, an open with a tuple first calls `QueryTuple`. If both ends open one tuple, the higher site ID removes its member as `superseded`.

**2. Steering** (`routing/steering`, `ratecontrol/controller.go`, `gateway/{selector,quality,rates,status}.go`, `apiserver/config_preview.go`).
- Replace `flow.Group` with `pathgroup.Group`. `AddGroup` and `RemoveGroup` follow from the events. Skip groups whose `FlowCount` and `Rate` are 0, or they keep paths in use for a minute.
- `OfferMove`, `Move`, `WithdrawOffer`, `moveEachFlow`, `moveBudget`, `Plan.IsTentative` and `Group.Offer` become one `MoveGroup`. `Plan.Share` is drawn for each group, and `HasMovableFlow` is `!IsDwelling`.
  `MovesFastestFlow` is `SplitMember`; the forwarder's flows split by themselves above 2 Mbit/s. Set `Placement.RateCap` to about a tenth of the path's capacity.
- `Evidence` gains `AnswerTime` and `SiteSilence`, and `RoundTripTime` no longer drops to 0 while a packet is missing. **Test the target while the verdict is awaited**, and plan again at its answer, or each failover gains a round trip.
- Call `SuspendJoins` on a suspicion or a breach of a path, and `SuspendAllJoins` on a drain, a withdrawal, a change of routes and the end of a pause. Shedding and grants need the same.
- After a reboot, search paths to the sites that return mirrors. `restart_search.go` and `restart_owner.go` have the cases; the mapped file replaces the summary after a crash only.

**3. The forwarder** (`dataplane/forwarder`, `daemon/forwarder.go`). `conntrack/fixture_test.go` is the same glue in 100 lines.
- `egress.go` calls `TrackOutbound`, and `ingress.go` `ParseFlowHeader` and `TrackInbound`, once for each run of one flow. Both keep their checks of addresses. `frame.entry` becomes the `Route` and the header.
- Packets with `VerdictHold` wait by key, under `quota.go`'s held bytes. Requests go to the core through `workQueue`, round robin by host, so that a scan of ACKs delays no other host's query.
  Ask a service's site that has been silent for its `failover_delay` no further. `VerdictReset` is `ippacket.NewTCPReset`, sent back with label 0 for an inbound packet. Limit the rate of `OnDenial`.
- The header's sequence and role replace `duplicateHeader`. `flowCopies` moves from the entry to the group. `DefaultMTU` becomes 1,372, and an optional field can split a full packet.
- Keep `destination.go`'s rule for replies to a site that has left its service: clear the connection's mirror, so that it joins a group with `FormerSite` 0. `conntrack` has no call for that yet.
- The daemon opens `groups` and `connections` with `mappedfile.Open`, with the mesh, the site and `MemoryFormat` as the format. If only one is restored, it deletes both. `HasLostState` is true unless they are, or the mesh is new.
  The cookie key derives from the site's. It calls `OpenLAN` when the gateway has caught up, and `Expire` each second.
- `history` and the metrics get the forwarder's flows from `Group.FlowCount`, not from events. Listings and dry runs add `ScanConnections` to the members.

**4. The adapter for release 0.3** (one new package, cut from `flow/{peer,send,ack,receive,tombstone,poll}.go` and `wire/flow.go`). It sits between the table and the transport for sessions of wire version 3.
- Outbound, a group with its members becomes bindings, and a move is a binding without an offer. A connection becomes a member when it first has a group to such a peer. Packets go without a header.
- Inbound, bindings with one decision become a mirror under a label that the adapter assigns. It stores offers and returns restore records, because that owner relies on them.
  It builds each packet's header from the binding or from the arrival path, with the sender as initiator unless a connection exists.
- The peer's restore records become `RecordReturn` and answers. Its origin queries are answered from `AnswerQuery`, and queries to it are origin queries, whose answers go through `ImportConnection`.
- When a session changes from version 3 to 4, both ends resend everything, as after a restart.

**5. Old files, checkers and contract.**
- At the first start without mapped files, read `connections.bin`, `initiators.bin` (the runtime copy first; `ServiceSite` is the remote site) and `denied-flows.bin` into `ImportConnection`. The two initiators of `forgotten.go` are unknown.
  Then delete them with `moves.journal`, `flows.summary` and `flows.log`, but only once the feature level forbids going back. Keep only `readRecords` and the two record types. Test an upgrade under traffic with a one-way denial.
- `lab/checker/{restoration,lostdisk,dwell,symmetry}.go` and `audit/check_{restoration,flow}.go`: IDs survive a restart but not a reboot; a flow is new if both ends rebooted; a move that never reached the peer before a reboot did not happen;
  the owner moves first. `lab/player` and `audit/flowclient.go` open the same tuple again after a reboot. `audit/mutant_test.go` quotes source lines that will be gone. Amend `docs/promises.md` first.

**6. Advertise and judge.** Raise `wire.MaxVersion`, which also turns on [SIV](packet-cipher.md). Gates: random seeds no worse than before, seeds 145, 204 and 361, the rolling upgrade, and `main-job-busy` at 3,000 gateways.
Rewrite `docs/design/{flows,forwarding,wire-protocol,architecture}.md` and the guides of the forwarder and the Flow API.

**7. Delete.**

| Where | Files |
|---|---|
| `routing/flow` | `restart*`, `journal*`, `log*`, `summary`, `offer`, `guard`, `move`, `dwell`, `group`, `second_path`, `suspension`, `tuple`, `model/`, and what the adapter has not taken of the exchange |
| `dataplane/forwarder` | `cache`, `control`, `origin`, `initiators`, `initiatorfile`, `connections`, `connectionfile`, `cutoff`, `cutoffnotice`, `unbound`, `forgotten`, `denial`, and the shares of entries in `quota` |
| Elsewhere | `daemon/flow_log.go`, the Flow API's waits for the log and for restoration (`flow_deferred.go`), and offers in `selector` |

Move `appendFlowPath`, `readFlowPath`, `readFlowTuple` and `readBoundedUvarint` out of `wire/flow.go` before that file goes with the adapter. Each deleted fault test needs a successor with the same fault.
The known issues 302, 303, 490 and 523 should end with this; check 78, 79, 85, 300, 410 and 412.
