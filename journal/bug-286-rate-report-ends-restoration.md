# Bug 286: a rate report prevented a late restoration

**Found by** a tester of the Flow API (a model), in 2 of 2 runs.

**How it showed.** After a restart and an outage of 8 s, a flow whose rate was reported meanwhile was gone, while an untouched one returned.

**Cause.** The fix of bug 83 answered `not_found` after 5 s, and then refused the restoration so that its answer stayed true.

**Fix.** A rate report gets `unavailable` while a site may still return the flow, and only a close or a true `not_found` refuses the restoration.
Answering so for all 5 minutes would have kept a client from replacing a flow that is really gone, as when both ends restart. So the summary (bug 78) lists the sites that had flows,
the gateway asks them when a call names an old ID, and `not_found` follows once all have answered.

**Cost.** While one of those sites is silent, and after a reboot or the upgrade, a rate report for a flow that is gone gets `unavailable` until 320 s after the start.

**Test.** `TestRateReportDoesNotPreventALateRestoration` and `TestRateReportIsUnavailableUntilTheFlowsSiteAnswers` fail without the fix. `TestRateReportFindsNoFlowOnceNoSiteCanReturnIt` bounds the cost. The script passes.
