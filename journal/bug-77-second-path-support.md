# Bug 77: a critical flow lost its second path for good

**Found by.** A tester of the clients (a model), on real processes of release 0.2. A tester of the forwarder found it too.

**How it showed.** A flow that was restored without a second path never got one, and a unary open of a stream's tuple removed it.

**Cause.** Support was inferred from the restored paths, and only an open set it, to false if the call was unary.

**Fix.** A stream's `set_rate` sets the support of the flow that it claims, and a unary open leaves it unchanged. The forwarder declares it when it adopts a flow.

**Test.** `TestSecondPathSupportFollowsTheDataPlane` failed without the fix. Both scripts now pass.
