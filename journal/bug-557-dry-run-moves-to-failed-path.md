# Bug 557: a dry run promises a move to a failed path

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** With `mpls` down and a call on `isp`, `policy set voice transports=private --dry-run` said that the call would move to `mpls` and that none would be cut. The real edit suspended it.

**Cause.** Without a measured alternative, `PreviewMove` took the first permitted tunnel of the inventory, which is meant for an idle cellular one. It did not ask whether that tunnel was known to be down. The API's `findRemainingPath` had the same mistake for unmonitored relayed paths, which the tester's script showed after the first was fixed.

**Fix.** Both skip a path that is down or failed, and one with an uplink that is reported down, which covers the unmonitored ones.

**Limit.** A dry run sends no probe. It can name an unmeasured path that does not work, and counts a flow as cut that the real edit moves to another site of its service.

**Test.** `TestDryRunPredictsNoMoveOverAFailedUplink` compares the prediction with the edit's result. Its four cases with a fault fail without the fix, and so does `TestDryRunNamesNoRelayedPathOverAnUplinkThatIsDown`. The tester's script passes.
