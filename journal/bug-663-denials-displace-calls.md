# Bug 663: denied packets displaced calls from the history

**Found by** a tester of the recent fixes (a model), on real processes. The fix of bug 558 caused it.

**How it showed.** Beside three denied packets a second, the stored minute had 77 of 80 calls.

**Cause.** The denials took turns with the flows within their SLA.

**Fix and test.** Those of [bug 662](bug-662-denials-displace-ended-flows.md). The script passes.
