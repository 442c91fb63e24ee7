# Bug 89: the audit's tests skipped an inconclusive run

**Found by** a reviewer of the tests (a model).

**Symptom and cause.** If a check failed only during a stall, the test called `Skip`, so a real violation that caused a stall could pass CI.

**Fix.** Such a run fails the test. **Cost:** these tests now fail on a machine that is short of CPU.

**Given up: the [45 unread violations](open-violations.md) of `52c735a`.** Their records were not kept, so they cannot be read. Three new audits of 300 processes on 32 virtual cores replace them, all with `-seed 7 -scale 0.097`:

| Commit | Load | Mean gateway's stalls | Result |
|---|---|--:|---|
| `aeacc9a` | The default | 15% | Inconclusive: no violation, and 739 undecided checks |
| `ce5ce90` | `-flows-per-second 0.3 -edits-per-second 0.5`, beside other work | 6.6% | 20 undecided checks and 2 violations. One is [bug 470](bug-470-held-flow-leaves-site-early.md). The other is a failover of 3.76 s, during 0.93 s of which its owner logged stalls |
| `27bec34` | The same, on an idle machine | 1.6% | Conclusive, without a violation |

No audit of that size has been conclusive at the default load, which needs a larger machine.
