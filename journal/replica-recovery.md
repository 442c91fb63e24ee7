# Raft on disks that can be rolled back

**Problem.** Any two of five replicas may return with an old or empty disk. Raft assumes that never happens. The
[three-part rule](../docs/guide/replica-recovery.md) was argued, not proven.

## What the rule needed in addition

| First idea | Why it fails | What is built |
|---|---|---|
| Rule 3 starts when the founder holds a "recovering" status from all five | The statuses can stem from different times: two replicas may have rejoined and committed since. Spin finds the loss (`STALE_STATUS`, 0.8 million states). | Each status echoes all five fresh IDs, which proves one instant with no voter |
| The adopted log becomes a snapshot in the new term | By argument: a formation that reached one disk, with a high term, can later outrank entries that another group committed | The snapshot keeps the log's own last term and index. Only the hard state gets the new term. |
| The adopted state counts as committed | Its tail may be on one disk | It is tentative: nothing is signed or answered until the new group commits an entry |
| Swap the fresh ID in directly, with no learner | By argument: a delayed bootstrap could make a voter of the old group after all five had stopped | The swap waits for the learner's acknowledgement |
| Feed a joining replica through an empty Raft node | The node could vote before it has stored anything, and the unproven log is still needed for rule 3 | A recovering replica has no Raft node. One bootstrap message serves rules 2 and 3. |

## The Spin model

Logs are pointers into one tree of entries, and replicas are sorted after each step, which merges up to 120 states.

| Terms | Entries | Concurrent campaigns | States | Time | Result |
|---|---|---|---|---|---|
| 2 | 3 | 1 | 8.9 million | 128 s | holds |
| 3 | 2 | 1 | 12.4 million | 169 s | holds |
| 3 | 2 | 2 | 26.7 million | 370 s | holds |

The first model let three acknowledgements commit an entry even after its leader had stopped. It passed with two
terms and reported a loss with three, after 10.9 million states: all five stop, a delayed bootstrap makes one a
learner, and its acknowledgement completes the quorum of a leader that no longer exists. No process would count that
acknowledgement, so the model was wrong and the rule was not. It does show that rule 3 relies on there being no
leader, and not only on there being no voter.

## A bug that neither Spin nor the random schedules found

Reading the code showed that the edit ID check was skipped while the state was tentative, and that replaying a log
for rule 3 never cleared that flag. An edit that was in the log twice applied twice after a power loss: a fork.
About 2,000 schedules had missed it, because none raced two copies of one edit. They do now, and
`TestEditThatIsTwiceInTheLogAppliesOnceAfterPowerLoss` failed before the fix.

Porcupine ran for minutes on histories with many unknown attempts of one edit, since each is an optional no-op. The
attempts of one edit are now one operation, from the first call to the first acknowledgement: under a second each.

## Storage

bbolt was the first candidate. It has no checksums on data pages, and maps its file, so a truncated or corrupt file
can crash the process; those are the cases to survive here. It was not tried. The log is about 150 lines, with
chained checksums, so the marker is simply the last checksum. An append with its marker takes 0.9 ms on the
development machine. The marker includes the boot ID, so a runtime directory that is no tmpfs is still safe.

## When to stop voting

A member first gave up its vote for rule 3 if it heard the other four and had been without a leader for 15 s. A random
lab scenario (seed 437) had two replicas that could send but not receive. When a third returned from a partition, a
member stopped at once, just as an election had become possible, and no new group could form either. Nothing was
lost, but edits stayed refused. Now all five must hear each other, and the 15 s count from that moment.

## A large log on slow links

After a reboot of all five with a 15 MB log, an audit saw no edit in 210 s: a follower with the state gave up after 15 s while the others were
still receiving theirs. A simulation with rate limits found four more causes, each hidden by the one before.

| Cause | Change |
|---|---|
| Only the founder knew that transfers were running | Every member waits while the founder is up and another member is recovering |
| The state was sent again every 31 s, beside the running copy | The transport reports the end of a bulk transfer, which has no timeout |
| 512 later messages, here pre-votes, evicted the transfer | A bulk transfer is exempt from that span |
| A window of at least 32 fragments overran 1 Mbit/s: 22,591 retransmissions for about 22,300 fragments | The window follows the queue delay: 121 |
| Four transfers shared the founder's uplink. With two at a time, the third started when the first ended: 339 s | Only as many as the quorum lacks: 232 s |

Equal logs need no transfer at all, only a digest. Simulated, 7 sites, one run each; before, none of these formed a group within the bound.

| Log | Links, Mbit/s | One copy on the slowest, with headers | Edits resumed after |
|---|---|---|---|
| 18 MB, on all disks | Downlinks of 4.7, 2.3 and 1.6 | 99 s | At most 5 s |
| 18 MB, its end on one disk | The same | 99 s | 40 s |
| 6 MB, its end on one disk | Three downlinks of 0.6 | 92 s | 110 s |
| 13 MB, its end on one disk | All 1, both ways | 113 s | 236 s |

In the last row, probes and statuses take about 4% of the link, which the promise's 30 s covers up to about six minutes a copy.
Sending the history after the quorum has formed would shorten it, and was not built: a leader without the history would
overwrite the only copy when the founder reboots.
