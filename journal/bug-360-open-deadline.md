# Bug 360: an open could take 8 s

**Found by** a developer (a model), who compared the documents with the promises of `a5dadaf`.

**Symptom.** That release ends an open within 6.85 s, or 4.35 s if its site is cut off. With a site that returned on slow paths, 5 of 60 simulated opens had no decision after 6.55 s.
A site whose packets arrived, but which received none, also kept an open waiting beyond 4 s.

**Cause.** Commit 5ccd30b let a flow wait up to 8 s after a handshake or the opening of a tunnel, so that slow paths get flows. It changed the documents and the audit to match.

**Fix.** The wait ends after 6.5 s, on the best path that has answered by then. Only a handshake extends it, because a tunnel also opens in a one-way split.
The audit has its limit of 6.85 s again, and a one-way split counts as cut off. It still does not call a site cut off while its delayed packets arrive, because a handshake among them looks like a slow path.

**Cost.** The first flow is refused, as in `a5dadaf`, if hole punching and one round trip take over 4 s.

**Tests.** `TestOpenEndsInTimeIfItsSiteReturnsOnSlowPaths` and `TestOpenIsRefusedInTimeIfOnlyPacketsOfItsSiteArrive` failed without the fix. There is no script for real processes.
