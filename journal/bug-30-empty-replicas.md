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

**Given up: replicas that hear nothing.** Compare the first boot of a mesh whose branches are not yet installed with five replicas that have lost every file, start from the same genesis file, and receive no packet of another gateway.
Their files, keys and packets are equal. Their clocks may be too, because any time may pass between `init` and a first boot. The first must take an edit as version 2 without a command, and the second must not.
The first demand is that of the released deployment guide, not of the brief. A founding command would separate the two, and break every script that follows that guide; it was not tried.
Numbering a first edit by the date would avoid the repeated number, but the empty history would then outrank the real one at every site.

The proof ends with the first packet of another gateway, which is what the evidence covers ([351](bug-351-replaced-uplinks.md) closed a gap in that). If the second history has passed the real one's number by then,
the gateway's version is no evidence, and it takes the second history as it would after any split.

**Tests.** `TestEmptyReplicasWaitForVersionInTransfer`, `TestVersionFileKeepsEmptyReplicasFromRestartingTheNumbers`, `TestEmptyReplicasOnExportedGenesisNeedRestore`, `TestEmptyReplicasTakeNoEditWhileSiteOfLaterVersionSends`. Seen to fail with the fix disabled. Both reproductions pass, one also with the `version_file` deleted.
`TestRestoreNamesEditsOfGroupThatRestartedTheNumbers` covers the restore, and fails likewise.
Expected failure: `TestEmptyReplicasThatHearNoGatewayReuseNoVersionNumber`.
