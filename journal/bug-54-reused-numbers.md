# Bug 54: `restore` reuses version numbers

**Found by** the project's own documentation, as a limit.

**Symptom.** The edits after a restore took the numbers of edits that only unreachable gateways held.

**Cause.** The group continued from the highest number that it could see.

**Fix.** The restored contents get the milliseconds since 2026 as their number, and at least 1,000 more than before. A fixed step would collide on a second restore from the same version.
A history entry names the previous number, so a rollback passes over the gap.

**Cost.** Version numbers have eleven digits afterwards. They are unique if the clock is right, and edits since an earlier restore averaged under 1,000 a second. A founder that runs a5dadaf keeps the old number.

**Tests.** `TestRestoreReusesNoNumberOfLostEdit`. Seen to fail with the fix disabled.
