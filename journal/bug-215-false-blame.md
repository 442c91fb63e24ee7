# Bug 215: readiness blamed a harmless rule, and missed masquerading

**Found by** a tester of host routing (a model).

**How it showed.** Four packets that the filter dropped for another reason made a gateway with a per-uplink rule not ready. Masquerading to the LAN's address left it ready.

**Cause.** Every drop counted against every earlier rule. The check of the source accepted any address of the site.

**Fix.** Only forwarded packets count, and not those that the main table sends to an uplink. A rule that can match only the host's packets is no suspect.
So a rule that diverts only the gateway's own packets is not named. The host's own addresses no longer pass as a LAN source. `ct status snat` would have turned on connection tracking.

**Test.** `TestUnrelatedDiscardsBlameNoRule` and `TestReadinessNamesATranslationToTheLANAddress` failed without the fix. The script passes.
