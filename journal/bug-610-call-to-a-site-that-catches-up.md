# Bug 610: the owner of a call to a site that is catching up reports it as within its SLA

**Found by** a tester of the operator's tools (a model), once on real processes. It repeats in virtual time.

**How it showed.** A site lost its data and had no quorum, so it dropped every packet to its LAN. The owner of a call to it stayed `healthy`, and its `history` showed only the restart.

**Cause.** The path delivers, and a probe does not say that its sender is catching up. It carries only a version, which a site that merely lags has too.

**Open, not tried.** A fix needs a new field in probes, and was not tried. The remote site itself is reported: it is not ready, `fleet` lists it, and its own history [makes no claim](bug-556-suspended-flow-reads-healthy.md) about the call.

**Test.** `TestCallToASiteThatCatchesUpIsNotWithinItsSLA` has the expected failure.
