# Bug 501: a joint restart moved a service's connections to another site

**Found by** a tester of the fixes (a model).

**How it showed.** A branch and the service's site were killed and started. The branch's host sent first, and 3 of 3 connections were reset by the service's other site.

**Cause.** Only the binding named the site, and both ends had lost it.

**Fix.** The flow's record in `initiators.bin` names its site. The new flow is placed there, unless that site has no path for `failover_delay`.
The record of an open TCP connection outlasts its flow by 130 minutes.

**Cost.** Four bytes a record. If that site is dead, the first packet waits for the failover delay. The site is written just after the placement, and synced within 5 s.

**Tests.** `TestFlowToAServiceKeepsItsSiteAfterAJointCrash` and `TestFlowLeavesItsRecordedSiteAfterTheFailoverDelay` failed without the fix. The script passes.
