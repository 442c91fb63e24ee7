# Bug 69: a denial at the peer was never reported to the owner

**Found by.** A tester of the routing core (a model), on real processes of release 0.2. A tester of the clients found it too.

**How it showed.** An owner that skipped the version with a denial kept its flow, and the peer had no binding. The next update bound it without a tuple, which no rule then matched.

**Cause.** The denial scan removed the binding silently, and a binding was judged only when it was created.

**Fix.** The peer remembers the denial, and retransmits a `FlowDeny` record until it is acknowledged. It also refuses later updates of that flow, which is the only notice that an owner of wire version 2 gets. A binding is judged again when its tuple arrives. The cost is one record kind in wire version 3.

**Test.** `TestOwnerLearnsOfADenialThatItSkipped` and `TestBindingIsJudgedWhenItsTupleArrives` failed without the fix. Both scripts now pass.
