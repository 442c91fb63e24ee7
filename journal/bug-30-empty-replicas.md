# Bug 30: empty replicas restart at version 1

**Found by** a tester of the operator's tools (a model), and a tester who followed earlier leads (a model).

**Symptom.** Five replicas with empty disks formed a group at version 1 beside a branch with version 21 behind 2 Mbit/s, or one that was added later. The next edit was version 2 again, and was lost.

**Cause.** Formation waited 1.5 s, and only for a version that a replica had already applied. Silence counted as proof.

**Fix.** Replicas share evidence of a later version: a site's report, their own `version_file` (which now names its mesh), or packets of a site or key that their version lacks.
It stops formation and `restore`, and stops edits in a group that is still at version 1. Empty logs on an exported genesis file always need `restore`. `--allow-loss` overrides.
Any packet can delay a formation, but only a handshake that decrypts with the mesh ID stops a running group.

**Cost.** A site that lies about its version delays a formation from intact disks by 20 s, and blocks a mesh's first edit until `restore --allow-loss`.

**Still open.** Five replicas without any file, on the original genesis file, that hear no gateway have exactly the inputs of a first boot, which must need no command. No rule can separate the two.
A later `restore` discards the edits that they took meanwhile, without naming them.

**Tests.** `TestEmptyReplicasWaitForVersionInTransfer`, `TestVersionFileKeepsEmptyReplicasFromRestartingTheNumbers`, `TestEmptyReplicasOnExportedGenesisNeedRestore`, `TestEmptyReplicasTakeNoEditWhileSiteOfLaterVersionSends`. Seen to fail with the fix disabled. Both reproductions pass, one also with the `version_file` deleted.
Expected failure: `TestEmptyReplicasThatHearNoGatewayReuseNoVersionNumber`.
