# Bug 98: sites that recovered together reset a connection

**Found by.** A tester of flaky tests (a model), once, in `TestPingAndCurl`.

**How it showed.** A connection moved for `drain` from the site that was already answering it.

**Cause.** The branch heard of the second site's recovery first, and acted on an older report of the first.

**Fix.** If the other site recovered after the flow's site withdrew, that site must repeat its withdrawal at least 1 s later. The cost is that second before flows leave for a site that has just recovered.

**Test.** `TestSitesThatRecoverTogetherKeepTheirFlows` failed without the fix.
