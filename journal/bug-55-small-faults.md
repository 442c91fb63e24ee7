# Bug 55: a false conflict, undefined costs and `null` lists

**Found by** a tester of edits and files (a model).

**Symptom.** The revert of `read_only` reported a concurrent edit. `min(latency_ms / relay_count, 5)` cost 5 on a direct path. `transports: null` was refused.

**Cause.** The revert turned an operator's update into a removal. Infinity and NaN were lost in `min` and comparisons. `null` was decoded like a blank value.

**Fix.** A revert lists an operator as not restored. A zero divisor gives NaN, which spreads unless `?:`, `&&` or `||` guards it; such a path now ranks last, as documented. `null` takes the default.

**Test.** `TestRevertTouchesOnlyFieldsUnchangedSince`, `TestCostEvaluatesExpressions` and `TestNullListTakesItsDefault` failed without the fix. Both scripts pass.
