# Bug 460: repeated restore records held new flows

**Found by** the lab's checker, in `random` seed 745013.

**How it showed.** A gateway restarted while one site of a service could send to it but heard nothing. New flows to that service waited 7 s, although its other site answered.

**Cause.** Since the fix of [bug 384](bug-384-restore-wait-ends-during-transfer.md), each restore record extends the wait for its site. A site that gets no acknowledgement repeats its records, so the wait could last 30 s.

**Fix.** Only a record of a flow that is not yet restored, held or queued extends it.

**Test.** `TestRepeatedRestoreRecordsDelayNoNewFlow` failed without the fix.
