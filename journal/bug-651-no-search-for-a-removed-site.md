# Bug 651: a flow at a removed site does not fail over to that site's cellular uplink

**Found by** the fixer (a model) of [bug 650](bug-650-removed-silent-site.md), by reading, and shown in virtual time.

**How it showed.** An edit removes a site from a service whose other sites do not answer, so its flows stay. The site is cut off for longer than `failover_delay`, and returns on cellular only.
The flows were still on their failed path 3 s later.

**Cause.** A search for other sites covers the sites of the service. It relied on the flow's own site being one of them.

**Fix.** `requestGroupSamples` adds the flow's own site.

**Cost.** While no other site answers, the metered tunnels to a removed site are tested, as those to an unhealthy one are.

**Test.** `TestFlowAtARemovedSiteFailsOverToItWhileNoOtherSiteAnswers`. Without both fixes its outage of 5 s fails, and with only that of bug 650 all three do.
