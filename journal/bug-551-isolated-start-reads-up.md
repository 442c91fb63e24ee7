# Bug 551: a gateway that started cut off reported its uplinks as up

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** For 36 s without any answer, `status` and the metric said `up`, and `history` recorded no downtime.

**Cause.** A path to a peer without a session stays `unknown`, and an uplink was down only if all of its paths had failed.

**Fix.** From 4 s after the start, an uplink with paths is reported as down while no peer is reachable. Routing does not read that verdict.

**Test.** `TestGatewayThatStartsCutOffReportsItsUplinksAsUnusable` failed without the fix. The script passes.
