# Bug 566: bindings are late at a busy hub that resumes from a long pause (an artefact of `--hub-load`)

**Found by** a developer (a model), in seeds 14 and 16 of the suite's family `dark-datacenter`, with 40 gateways and the hub load of 3,000. Both also fail at 268be96. Seen only in the simulator.

**Symptom.** A data center pauses for 21 s, and the flows to it go to their default paths. After it resumes, 114 and 32 of those bindings miss P6's 1 s plus a round trip. The six that were examined did so by 0.2 to 0.5 s.

**Cause.** Not traced. Seed 14 passes without the hub load, so the bindings probably wait behind the hub's backlog.

It ended when `--hub-load` stopped multiplying the probes between relays and the cooling of the caches ([simulated CPU time](simulated-cpu.md#the-hub-load-was-a-poor-model)).

**Traced afterwards.** The hub read its socket buffers for 1.3 s before it handled anything new. `--hub-load` made each packet dearer but left the buffers at 16 MiB, so they held far more work than a real hub's can.
Shrinking them by the same factor cut that to 0.5 s, and alone removed all 115 late bindings. The same fault with 3,000 gateways has none.

That run did have four violations of P4. The hub answered one cellular tunnel first, and its backlog left the branch no budget to test the default path within the wait.
The first test of each path after its site has returned now uses the budget of verdicts, and the repeated run had no violation.

**Test.** `TestBindingsArriveInTimeAtABusyHubThatResumes`.
