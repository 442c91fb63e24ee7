# Bug 562: a late binding into a NAT whose relays have just failed

**Found by** a developer (a model), in random simulated seed 720356 at 268be96.

**Symptom.** An isolated gateway placed a flow on its default path, to an uplink behind a NAT. Its isolation ended 1.4 s after all relays had stopped. The destination had the binding 1.9 s later, where P6 allows 1 s and a round trip.

**Cause.** The two sites had no open tunnel, and without a relay only the destination can open one. It does so for all sites once its relays have been silent for 2.5 s, at a check that runs each second.

**Open, not tried.** The destination receives the same packets whether or not any site has a flow for it. To meet the bound, each site behind a NAT would have to notice the loss of its relays
and contact every other site, all within a second. Faster probes of the relays could narrow the gap. Only on an uplink that is too slow for those contacts is no fix possible.

**Test.** `TestBindingIsExpectedToBeLateIntoANATWhoseRelaysHaveJustFailed` is the expected failure: 2.6 s without the relays. With them, it asserts the bound.
