# Bug 534: a backup carrier that once looked like a LAN stayed one

**Found by** a tester of the fix of [bug 521](bug-521-backup-carrier-leak.md) (a model).

**How it showed.** Its backup route for the site was the best while the LAN was down at the first start, or a mistaken edit covered its address. Afterwards its route for another site took 10 of 10 datagrams unencrypted.

**Cause and fix.** Those of [bug 531](bug-531-carrier-stays-a-lan.md), whose remainder applies too: such a carrier counts as a LAN again whenever it has the best route into the site.

**Test.** `TestBackupCarrierThatHadTheOnlyRouteIntoTheSiteIsAnUplink` failed without the fix. The script passes.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
