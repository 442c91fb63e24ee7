# Bug 22: the cellular cap did not bound the bill

**Found by** a stress tester and a reviewer of the design (both models).

**Symptom.** With a cap of 200 kB, a gateway that restarted every 10 s sent 1 MB in 40 s. With a cap of 0, `redundancy: always` sent 420 kB.

**Cause.** The count was in memory, held only inner bytes, and did not apply to `always`.

**Fix** (5ccd30b). `routing/budget` counts bytes on the wire under every policy, and stores the count. **Cost:** the same cap permits fewer copies.

**Tests.** `TestRestartsDoNotRenewTheBudget`, `TestBudgetOfZeroAppliesToPoliciesThatAlwaysHaveCopies`, and `TestDailyBudgetHoldsOnTheWire`,
which fails on `a5dadaf` with 2.2 times the budget. The tester's script now counts 90 kB and 2 kB, the latter without a copy.
