# Bug 86: concurrent fleet queries reported healthy regions as down

**Found by** a tester of the clients (a model).

**Symptom.** With five gateways polling every second, 2 of 50 answers said that a healthy region was down or cut off (40 of 150 at `a5dadaf`).

**Cause.** The query ignored a hub's rate-limit refusal, and the diagnosis took sites that nobody had asked for silent ones.

**Fix.** A refused survey or collection fails the query with `resource_exhausted`. The sites of a hub that fails during a query do not count as silent if any hub hears them.

**Cost.** Beyond three queries a second in the whole mesh, a client gets an error instead of a partial answer.

**Tests.** `TestConcurrentQueriesAreCompleteOrRefused` and `TestCollectorThatFailsDuringQueryIsNamed` fail without the fix. The tester's script now shows 0 of 50.
