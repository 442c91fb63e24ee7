# Telling a reboot from lost data

**Problem.** A gateway with an old or empty disk was confirmed by one proven replica or three confirmed peers, and routed
provisionally without any. Directed tests moved 30 of 30 such gateways back, some onto a forbidden transport. Requiring a
quorum for every start would fix that, and would stop every site after a power cut while the replicas are dead.

| Option | Result |
|---|---|
| More peers, or a longer wait | They can all lag. [Two rounds of this](version-dissemination.md) each left a seed that failed |
| A quorum read after every reboot | Breaks routing without replicas |
| The inode number alone | ext4 reuses it after a deletion |
| Inode number and birth time, stored in the file itself | Built. Two more syncs per version |

What the file alone missed, found by listing the ways to restore:

- A backup of `versions.log` only looks like data of release 0.1, which has no such file. The log's format number now tells them apart.
- An old log copied in beside the genuine file: the file's version is above the log's.
- A backup made of hard links keeps the inode. The replaced file is truncated, through a second name that survives a crash.
- A gateway that found corruption, caught up from a peer and restarted looked clean. The verdict is now written before anything else.
- A directory that is moved away and back keeps every inode. The version now goes to a file outside it. The file inside remains, written once
  per start with version 0: that tells new data without its outer file from release 0.2's, and still reads as a reboot after a downgrade.

**Cold start.** Every gateway of a new mesh now needs a quorum read, and queries back off to 12 s at 3,000 sites. Replicas therefore keep
the queries until a read succeeds. A follower's read takes two round trips, and timed out at 450 ms of delay; the leader now also asks itself.

| Seconds until all are confirmed | Release 0.1 | This design |
|---|---|---|
| 310 processes on one loaded machine, three alternating runs | 2.80, 2.65, 2.64 | 2.85, 2.74, 2.73 |
| 3,000 simulated gateways, one run; only the newer simulator charges CPU time | 2.45 | 3.00 |

The median propagation of a version rose from 12 to 19 ms (`steady-edits`, simulated at scale 0.03, one seed, with other changes of the same day).

**Refusal on a minority side.** In an outbound split a follower hears its leader, and referred edits to it: 12 of 12 ended unknown.
Waiting for the leader's own answer would add its round trip to every edit. Heartbeats echo the follower's clock instead, which costs nothing.
One echo time for all leaders failed at 150 ms of delay: the old leader's echo vouched for the new one.
