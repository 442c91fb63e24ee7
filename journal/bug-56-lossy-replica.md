# Bug 56: edits stall behind a lossy replica; unstable inode numbers

**Found by** the project's own documentation, as a limit.

**Symptom.** Edits paused for 21 s with heavy loss at a replica that the quorum needed. On a filesystem that renumbers inodes, a reboot counts as lost data.

**Cause.** Heartbeats were sent once, so the leader kept stepping down. A bound file holds its inode number.

**Partial fix.** A leader that hears exactly one follower sends eight copies of each heartbeat to one that answered in the last 5 s.
Simulated, at 75% loss in each direction, five seeds: 110 to 120 of 120 edits were acknowledged, against 78 to 97. The longest pause was 2.5 to 11.9 s, against 16.3 to 28.4 s.

**Open.** The inode number stays. Birth times alone are coarse or absent on such filesystems, so a restored copy could pass for a reboot, which is worse than waiting for a quorum.

**Tests.** `TestEditsContinueWithLossAtNeededReplica` demands 100 edits, and its seed gives 85 without the fix. Expected failure: `TestBoundFileSurvivesChangeOfItsInodeNumber`.
