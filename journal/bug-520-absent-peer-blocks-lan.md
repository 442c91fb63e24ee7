# Bug 520: one withdrawn peer route made an uplink of the LAN

**Found by** a tester of the fixes of host routing (a model).

**How it showed.** With an uplink on a loopback address and a default route through the LAN, the withdrawal of another site's route cut this site off.

**Cause.** Since the fix of [bug 508](bug-508-carrier-announces-the-site.md), any peer that only the default route led to made its interface an uplink.

**Fix.** A known LAN's default route counts only if no other interface leads to a peer. A transit link is known once a pass has seen it as a LAN.

**Test.** `TestLANOfALoopbackPortOutlastsFaultsElsewhere` failed without the fix. The script passes. No tester has seen the fix.

The setting `lan` has since [replaced this inference](declared-guard.md), and its unit tests.
