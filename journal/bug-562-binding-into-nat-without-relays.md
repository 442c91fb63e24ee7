# Bug 562: a late binding into a NAT whose relays have just failed

**Found by** a developer (a model), in random simulated seed 720356 at 268be96.

**Symptom.** An isolated gateway placed a flow on its default path, to an uplink behind a NAT. Its isolation ended 1.4 s after all relays had stopped. The destination had the binding 1.9 s later, where P6 allows 1 s and a round trip.

**Cause.** The two sites had no open tunnel, and without a relay only the destination can open one. It does so for all sites once its relays have been silent for 2.5 s, at a check that runs each second.

**Given up in a large mesh.** The destination receives the same packets whether or not any site has a flow for it, and the source's return reaches it by no path. To meet the bound, each site behind a NAT would have to
send to every other site within a second of a relay's last packet, and in each second after it. Its idle tunnels to the relays are probed less often than that, and at 3,000 sites it cannot contact all in a second.

**Open in a small mesh.** There, faster probes of the relays could narrow the gap. That was not tried.

**Test.** `TestBindingIsExpectedToBeLateIntoANATWhoseRelaysHaveJustFailed` is the expected failure: 2.6 s without the relays. With them, it asserts the bound.
