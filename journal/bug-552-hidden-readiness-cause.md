# Bug 552: one cause of readiness hid others

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A new site behind a firewall reported only `catching_up`, which points to the replicas and to an override, and not `no_peer`.

**Cause.** The core returned the first of `disk`, `catching_up` and `no_peer`.

**Fix.** It returns all that apply.

**Test.** `TestCatchingUpDoesNotHideThatNoPeerAnswers` fails if only the first is returned. The script passes.
