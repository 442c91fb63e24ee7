# Bug 44: `//` dropped the rest of a cost

**Found by** a tester of edits and files (a model).

**Symptom.** `latency_ms // 10 + 1000` was accepted and evaluated as `latency_ms`.

**Cause.** The parser reads `//` as a line comment, and the lines of a cost are joined first.

**Fix.** `validate`, `init` and the review refuse `//` in a new cost. A committed cost keeps its meaning; `policy get | pathmesh policy validate -f -` finds one.

**Test.** `TestValidateRefusesALineCommentInACost` and `TestNoFlagAllowsAValueThatWouldBeIgnored` failed without the fix. The tester's script no longer shows the bug.
