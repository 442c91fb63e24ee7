# Bug 566: bindings are late at a busy hub that resumes from a long pause (an artefact of `--hub-load`)

**Found by** a developer (a model), in seeds 14 and 16 of the suite's family `dark-datacenter`, with 40 gateways and the hub load of 3,000. Both also fail at 268be96. Seen only in the simulator.

**Symptom.** A data center pauses for 21 s, and the flows to it go to their default paths. After it resumes, 114 and 32 of those bindings miss P6's 1 s plus a round trip. The six that were examined did so by 0.2 to 0.5 s.

**Cause.** Not traced. Seed 14 passes without the hub load, so the bindings probably wait behind the hub's backlog.

It ended when `--hub-load` stopped multiplying the probes between relays and the cooling of the caches ([simulated CPU time](simulated-cpu.md#the-hub-load-was-a-poor-model)).

**Test.** `TestBindingsArriveInTimeAtABusyHubThatResumes`.
