# Path groups and the connection table

**State.** Gateways route on path groups since `ff803dff`, with wire version 4. [The switch](#the-switch) has what that changed and found.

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
| Late records | An update older than the last removal creates nothing, and is deferred. A member's tombstone delays that rule by 1 s | Tombstones alone: 700,000 at 72,000 closes a second. None: in `main-job-busy`, jitter deferred 90% of a busy site's joins in every round |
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

`routing/flow` shrank from 6,402 lines to about 2,350, as the Flow API's layer over members. [The manual](../docs/design/previous-release.md) describes the adapter.

### Departures from the plan

| Plan | Built | Why |
|---|---|---|
| One `MoveGroup`, and another plan at the target's answer | The decision stays pending in `steering` | A plan draws its turn and its target. A second draw would square the pacing, and a drift of 10% a second would never find an answer of 250 ms |
| A change of site is a move like any other | It needs a round trip that began after the decision | An edit removed a site just as the other died. The flow moved on a 100 ms old answer, and had no way back |
| Skip groups without flows | Only without a forwarder | A download whose path has died sends nothing |
| A member joins through the directory | Each has a decision of its own | Random spreading and shedding stay as they were. It costs 0.3 µs of an open |
| A crash reports its flows at once | Only once the remote site has acknowledged them | A move that the crash kept from that site was a restoration on other paths, with expired evidence (seeds 10, 15) |
| An answer by tuple restores the flow | Only if it is complete, recent and from the group's site. Otherwise it is a decision | A site that a flow had just left answered first (seeds 2, 145, 361, 930047) |
| A minute of queries after a reboot | Until a site says that it has no orphans, and at most 35 s | A first boot looks like a reboot, so every new flow paid a round trip |
| A window of 64 updates | 256, and growing, as before | 100,000 members took 9.9 s to reach a restarted site, where P6 allows 1.3 s |

### What failed

| First version | How it showed | Now |
|---|---|---|
| A tuple waited `failover_delay` plus 1.5 s for a silent site | `availability` in `process-faults` | It counts from that site's last answer, less 200 ms |
| The same without the 1.5 s, from the request or the end of a catch-up | `availability` in 6 of 48 seeds, by 30 ms to 1 s | The same |
| Routine records for a silent site waited for their 5 s | P6 in 10 of the first 25 seeds | A path that recovers repeats them at once, and a join prefers its group's path |
| The target of every tentative move was probed each 150 ms | 2.8 instead of at most 2 relayed packets a second on a lossy line | Only once the present path is overdue |
| All groups on a full path took the wider one in one review | 13 moves instead of 3 | One at a time |
| A group's record went ahead of a member's leave | A closed flow moved at the remote site (seed 930132) | Leaves apply first, and an orphan does not follow |
| A tick stepped every group on a path with one pair | 12% of the CPU of `main-job-busy` | Only the groups that need it |

### Results

Simulated, at 3,000 gateways, `main-job` with seed 101 had 0.259% of avoidable time at `e1d9118b`, and no violation. Seeds 145, 204 and 361 of [offers](offers.md) pass.

`main-job-busy` had 0.112% at `23bd4d18`, and 36 violations. In 16, a hub's move events waited behind those of its mirrors until after a newer version (P2).
In 20, joins arrived late at the start (P6). A trace of a later build showed reordered leaves deferring them, which tombstones end. At `3bbc3e38` the whole run has [no violation](where-the-time-goes.md).

On a shared Xeon, streamed opens rose from 85,000 to 148,000 a second by tuple, and stayed near 170,000 by policy. The target was 300,000.
The core's one thread is the limit. A profile of a million opens at `f894c6d8` (6.9 s, five cores for five gateways and the client) shows no single cause:

| On the core's thread | µs for each open |
|---|--:|
| Storing the member: its slot in the runtime memory, with page faults, and its indexes | 1.3 |
| Ranking the paths, which is cached only for services | 0.7 |
| Looking up the tuple, which is one cache miss | 0.45 |
| The rest of the flow table | 0.8 |
| Classifying the request and queueing the answer | 0.7 |
| Sending the records, and the history | 0.45 |

The collector takes another 2.2 µs on other cores. The target allows 3.3 µs in all. Caching the ranking would let one batch exceed a path's capacity, so it was not done.
A later profile had 4.3 µs on that thread, which bounds the rate at 230,000, and 150,000 in fact. Queueing four requests instead of one, and a four times longer backlog of events, gained nothing (122,000 and 128,000 against 136,000, one run each).
What remains is to merge `Flow`, `Member` and the slot into one record without pointers, or to split the table over threads as the forwarder's is.

### Costs

- The summary on disk is gone. So the late cases of bugs 79 and 300 now follow any reboot, and not only a lost disk.
- A million Flow API flows take 750 MB at the peak instead of 490 MB: each has a `Flow`, a `Member` and a slot in the runtime memory.
- A group is the unit of pacing and of drift, so flows leave in steps of up to a tenth of a line.
- A target that dies within a round trip and 250 ms of a move can still be taken. An offer's acknowledgement had narrowed that to half a round trip ([bug 800](bug-800-target-dies-after-a-failover.md)).
