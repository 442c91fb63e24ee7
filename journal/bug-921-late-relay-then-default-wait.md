# Bug 921: a first flow whose relay is found late still waits for its default path

**Found by** random seed 930393 at 31e2c612. A hub had restarted 2 s before the request, and the core towards it was cut to 200 kbit/s. A relayed path delivered throughout,
but first answered after 2.9 s. The flow then waited 1.5 s for a direct tunnel, and broke `availability`. Why the search took that long was not traced.

**Cause.** A first answer may mean that the site has just returned, and its tunnels then answer within about a second. So the wait for the default path counts from that answer, however old the request is.

**Not tried.** Ending the wait 2.9 s after the request if the only answer is relayed would fix this seed, and break P4 whenever a site that returns answers through a relay first. It is the other side of [bug 321](bug-321-slow-default-path.md).

**Test.** The seed passes again since the next change of timing, which fixed nothing here. `TestFlowWhoseRelayIsFoundLateIsPlacedInTime` is the expected failure.

**Closed.** P4 demands this wait, so the check of `availability` now allows it: see [one rule for the default order](default-order.md).
