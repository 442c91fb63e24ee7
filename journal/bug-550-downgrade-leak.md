# Bug 550: the documented downgrade leaked cleartext

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** After `pathmesh guard remove` on a stopped gateway, 580 packets left unencrypted in 3 s. On a running one, a few did, and the gateway installed its nftables table again.
The previous release then ran under that frozen table, which dropped a prefix that later moved to the site.

**Cause.** Only the table has to go, but the changelog named the command that also deletes the routing rules, and did not say to stop the gateway.

**Fix.** The upgrade guide has the procedure: stop the gateway, and delete only the table.

A second tester found that the changelog still had the old step (bug 622). It now links to the guide.

**Test.** `TestDocumentedDowngradeLeaksNothing` runs the guide's command under IPv4 and IPv6 traffic, and fails with the former one. The script's control is the same procedure, and passes.
