# Bug 433: a branch that restarted with late uplinks reset the connections that a service had opened

**Found by** a tester of the forwarder (a model).

**How it showed.** The branch's uplinks returned 35 s after its restart. Its host's retransmission then went to the service's other site, in 4 of 4 runs.

**Cause.** The wait for restored flows had ended, so the branch placed a flow of its own before the owner's binding arrived.

**Fix.** As in [bug 431](bug-431-connection-from-a-service.md), the replies go to the recorded initiator's site, for UDP too. A refusal ends that only if the site has left the service, which an outage of the branch does not show.

**Tests.** `TestRestartedGatewaySendsTheRepliesOfAServiceToItsRecordedSite` and the unreachable case of `TestConnectionFromAServiceReturnsToItsSiteWithoutAFlow` failed without the fix. The script passes.
