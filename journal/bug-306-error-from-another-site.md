# Bug 306: a denied site's ICMP error passed by quoting another site's flow

**Found by** a tester of the forwarder (a model), by reading.

**How it showed.** In a unit test, an error from a denied site reached a host, because it quoted that host's allowed connection to a third site.

**Cause.** An error shared the verdict of the flow that it quoted. Its destination was compared with the quoted source, but its site was not compared with the quoted destination.

**Fix.** It shares that verdict only if the sending site has the quoted destination. Otherwise it is judged by its own addresses.

**Test.** `TestDeniedSiteCannotReportOnTheFlowOfAnotherSite` failed without the fix.
