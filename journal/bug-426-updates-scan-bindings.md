# Bug 426: a site's empty updates stalled the core

**Found by** a tester of the protocol's limits (a model), on real processes.

**How it showed.** A member with 200,000 bindings sent 2,000 updates a second, each with a higher base. The receiver's paths to other sites failed.

**Cause.** Each higher base, and each new boot nonce, caused a pass over all that site's flows.

**Fix.** After such a pass, a message that would cause another is dropped for 2 µs per flow. An honest sender retransmits it.

**Test.** `TestUpdatesThatScanAllBindingsAreRateLimited` fails without the fix.
