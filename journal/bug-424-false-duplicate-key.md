# Bug 424: one site's false report took a data center's virtual address

**Found by** a tester of the protocol's limits (a model), with real packets.

**How it showed.** A member sent both gateways of a pair the report of a duplicate key. Both became not ready, and released the address.

**Cause.** One peer's word was enough.

**Fix.** Two peers must report it. A gateway keeps sessions with its home relays, so both see a real duplicate. **Cost:** a duplicate that only one of several peers hears is not reported. Bug 480 is the exception.

**Test.** The last case of `TestDuplicateKeyIsReportedOnlyWhileThePredecessorRuns` fails without the fix.
