# Bug 56: edits stall behind a lossy replica; unstable inode numbers

**Found by** the project's own documentation, as a limit.

**Symptom.** Edits paused for 21 s with heavy loss at a replica that the quorum needed. On a filesystem that renumbers inodes, a reboot counts as lost data.

**Cause.** Heartbeats were sent once, so the leader kept stepping down. A bound file holds its inode number.

## Loss: fixed

A leader that hears exactly one follower sends copies to one that answered in the last 5 s (`replica/lossy_follower.go`). Simulated, at 75% loss in each direction, with 120 edits a second apart:

| Sent in copies | Seeds | Acknowledged | Longest pause |
|---|---|---|---|
| Nothing | 5 | 78 to 97 | 16.3 to 28.4 s |
| Heartbeats, 8 | 12 | 110 to 120 | 2.5 to 11.9 s |
| Heartbeats, 8 to 32 | 12 | 103 to 120 | 2.6 to 16.9 s |
| Heartbeats, 8 to 16; small appends, 8 | 24 | 119 or 120 | 1.7 to 2.9 s |

More heartbeats alone gained nothing, because the leader was no longer the cause: the appends were. More heartbeats matter when edits are rare: of 1,440 edits 5 s apart, 8 copies left 49 unacknowledged, and 16 none.
No number of copies covers every loss rate, since n copies complete a round trip with a probability of at most n(1-p)². The promise ends at paths that deliver half of their round trips.

**Cost.** Up to 16 heartbeats and 8 appends of one packet every 100 ms, while two replicas are down and a third is late. With a needed replica on a simulated link of 72 to 512 kbit/s all 120 edits commit.
At 64 kbit/s 23 do, against 22 with 8 heartbeats and 69 without any copies, and below that hardly any in either case.

## Inode numbers: given up

A reboot must route within 2 s, and a restored copy must not route. Both have the same contents, so only an attribute that survives a remount and no copy can separate them.
On a filesystem that renumbers inodes and has no birth times, the name, size, mode, owner and modification time remain, and `cp -a` reproduces them all. The change time is no such attribute where the filesystem does not store it, and elsewhere a `chown` or a backup's hard link alters it.

**Attempt**, for those that have birth times (commit "Try accepting a bound file by its birth time alone", and its revert). `TestBoundFileExposesEveryKindOfRestore` then took a restored copy for the original in 89 of 100 runs on ext4, and in all on tmpfs,
because files of one clock tick share a birth time.
A delay after each write would close that, so the attempt alone is no proof. But the filesystems that renumber inodes are FAT, whose birth time is a field of the directory entry
that any tool for its images writes, and network and FUSE mounts, whose server reports what it likes. Take a reboot on one of them, and a restore by a tool that preserves the birth time.
The gateway reads the same bytes and attributes, and a new inode number, in both. The first must route and the second must not, and the gateway cannot know which tools its operator has.
A copy that passes for a reboot breaks the order of versions, while this bug only waits for a quorum.

## Tests

`TestEditsContinueWithLossAtNeededReplica` fails without the copies of appends. Expected failure: `TestBoundFileSurvivesChangeOfItsInodeNumber`.
