# Bug 304: a second restart lost the flows whose restoration was waiting

**Found by** a tester of the routing core (a model) as a lead, and confirmed in virtual time.

**How it showed.** An owner lost its disk, waited over 10 s for a quorum, and restarted again. Its flows to services did not return.

**Cause.** A site dropped a binding 10 s after the owner had acknowledged its restore record, although the owner only held that record in memory.

**Fix.** The binding of a flow to a service stays for 3 minutes, or until 10 s after a resync. A restoration that waits longer still depends on the owner's process.

**Test.** `TestFlowOutlastsASecondRestartWhileItsRestorationWaits` failed without the fix. `TestBindingExpiresIfItsCloseIsDiscardedAfterARestart` checks that no binding stays for ever.
