# Bug 492: a suspended flow expired, and its server then used the forbidden transport

**Found by** a tester of the fixes (a model), with real packets.

**How it showed.** A UDP server streamed on a flow that was suspended (bug 337). After 60 s the stream ran again, as a flow of the server's gateway under `default`.

**Cause.** The server's gateway dropped its packets, so the owner saw none, and the idle timeout ended the flow.

**Fix.** A suspended flow with a tuple does not expire, unless a client's lease ends. **Cost:** one that is really idle stays until 30 s after it resumes, or until the forwarder needs its entry.

**Test.** `TestSuspendedFlowCarriesNoPacketInEitherDirection` fails without the fix.

**After a restart of both gateways,** the server's packets were refused under the recorded initiator's policy, but that record expired after a minute. A refused packet now renews it.
`TestResponderOfARefusedFlowNeverBecomesItsInitiator` failed without that.
