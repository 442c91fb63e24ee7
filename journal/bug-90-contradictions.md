# Bug 90: the documents contradicted each other (partly open)

**Found by** a model that listed the promises. Pages had been changed one at a time.

The pages of each fixed bug were rewritten with its fix, and the README lists the remaining limits as known issues.
Nobody has compared all pages with each other since, so contradictions may remain.
