# Bug 304: a second restart lost the flows whose restoration was waiting

**Found by** a tester of the routing core (a model) as a lead, and confirmed in virtual time.

**How it showed.** An owner lost its disk, waited over 10 s for a quorum, and restarted again. Its flows to services did not return.

**Cause.** A site dropped a binding 10 s after the owner had acknowledged its restore record, although the owner only held that record in memory.

**Fix.** The site returns the binding of a flow to a service again every 30 s, until the owner restores or closes it, or is silent for 5 minutes.
A first fix only kept it for 3 minutes, which a wait for a quorum can exceed.

**Test.** `TestFlowOutlastsASecondRestartWhileItsRestorationWaits` waits for 1 and for 15 minutes. Each case failed without its fix. `TestBindingExpiresIfItsCloseIsDiscardedAfterARestart` checks that no binding stays for ever.
