# Bug 30: empty replicas restart at version 1

**Found by** a tester of the operator's tools (a model), and a tester who followed earlier leads (a model).

**Symptom.** Five replicas with empty disks formed a group at version 1 beside a branch with version 21 behind 2 Mbit/s, or one that was added later. The next edit was version 2 again, and was lost.

**Cause.** Formation waited 1.5 s, and only for a version that a replica had already applied. Silence counted as proof.

**Fix.** Replicas share evidence of a later version: a site's report, their own `version_file` (which now names its mesh), or packets of a site or key that their version lacks.
It stops formation and `restore`, and stops edits in a group that is still at version 1. Empty logs on an exported genesis file always need `restore`. `--allow-loss` overrides.
Any packet can delay a formation, but only a handshake that decrypts with the mesh ID stops a running group.

**Cost.** A site that lies about its version delays a formation from intact disks by 20 s, and blocks a mesh's first edit until `restore --allow-loss`.

**A later restore** discarded the edits that such a group had taken, without naming them. Three replicas stored every signed version, so three intact logs that all lack one are of another history, or disk images.
`restore` is now refused then, names the last edits, and needs `--allow-loss`. The exception is a signed version that [provably continues the log](bug-372-image-restore.md).

**Replicas that hear nothing.** Five that have lost every file and receive no packet have the files and keys of a first boot.

| Attempt | Result with the released deployment guide |
|---|---|
| A founding command (commit "Try a founding command for a new mesh", and its revert) | Fails in step 4: no site is ready after 30 s. That breaks the promise that the guide runs as written |
| The first group waits until a site other than the replicas states version 1 | All nine steps pass |

**Cost.** A new mesh whose genesis file has other sites with keys needs one of them running, or `replica restore`. The released documents demand only the five replicas, so a script that waits for those first must change.

**Three empty replicas beside two that lag** are [bug 371](bug-371-three-lost-two-lagging.md).

**The inputs of a first boot.** Take a genesis file with no other site that has a key, or one whose only reachable other sites run version 1, because they missed every edit or lost their disks too.
Compare its first boot with five replicas that have lost every file and start from it. Their files, keys and packets are equal, and their clocks may be, because any time may pass between `init` and a first boot.
The second setting is exactly steps 4 and 6 of the deployment guide, which must take an edit as version 2 without a command. After the loss it must not.
In the first, only a command could separate the two, and every mesh that starts with five sites would need it, against the released documents.
The edit may come from any workstation, so a client's memory of later versions is no input on which the replicas can rely; the commands keep none.
Numbering a first edit by the date would avoid the repeated number, but the empty history would then outrank the real one at every site.

The proof ends with the first packet of a newer gateway, which is what the evidence covers ([351](bug-351-replaced-uplinks.md) closed a gap in that). If the second history has passed the real one's number by then,
the gateway's version is no evidence, and it takes the second history as it would after any split.

**Closed by the operator's statement.** Since the inputs are equal, the first group needs one more input.

| Option | Result |
|---|---|
| **Kept:** always `replica found` | Closes every case. A script that follows the guide of 0.3 needs that one line, and the status names it |
| A setting, as etcd's `initial-cluster-state` | Configuration management restores it with the machine. Rejected by argument |
| The genesis file's modification time | `cp` and `install` renew it, so a reinstalled replica looks new. Rejected by argument |
| `init` writes its time into the file, and counts as the statement for 15 minutes; later, `replica found` | The guide runs unchanged. A deployment by hand takes one more command, which the status names |

The 15 minutes left a case: five replicas that lost every file and restarted within that time, and heard no later version, began at version 1 again.
So did replicas whose clocks read that time at every boot, as from an image without a real-time clock. A replica could have erased the time from its genesis file,
but the fault is that it gets that file again. So the period is gone, and with it the wait for another site's version: the command is the only way to a first group besides `restore`.
The lab gives it at the first start of its replicas. `replica found --wait` waits for the gateway's start and the group, for scripts.
The time stays in the file, because the forwarder takes it as proof that a first start has lost no connections.

**Tests.** `TestEmptyReplicasWaitForVersionInTransfer`, `TestVersionFileKeepsEmptyReplicasFromRestartingTheNumbers`, `TestEmptyReplicasOnExportedGenesisNeedRestore`, `TestEmptyReplicasTakeNoEditWhileSiteOfLaterVersionSends`. Seen to fail with the fix disabled. Both reproductions pass, one also with the `version_file` deleted.
`TestRestoreNamesEditsOfGroupThatRestartedTheNumbers` covers the restore, and fails likewise.
`TestEmptyReplicasThatHearNoGatewayReuseNoVersionNumber` was an expected failure, and `TestRestoreFoundsMeshWithoutItsBranches` covers its override.
`TestEmptyReplicasWithInputsOfFirstBootReuseNoVersionNumber` was an expected failure too. It now wipes the replicas seconds after their first start, which was the last open case. `founding_test.go` in `replication` and `cli` covers the command.
