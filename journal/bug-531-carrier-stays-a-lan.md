# Bug 531: a carrier that once looked like a LAN stayed one

**Found by** a tester of the fix of [bug 520](bug-520-absent-peer-blocks-lan.md) (a model), which caused it.

**How it showed.** A loopback port's carrier had a route into the site, or an address of it, before its default route. Another carrier led to one peer.
Long after that route or address was gone, the first carrier's route for another site took 10 of 10 datagrams unencrypted.

**Cause.** A former LAN was kept without limit, and its default route did not count while another interface led to a peer.

**Fix.** A former LAN with a default route is an uplink from when it no longer leads to the site until it does again.

**Cost.** When the site's route returns to such a transit link, its packets pass only after the installer's next pass.

**Tests.** `TestNoCleartextThroughACarrierThatOnceLookedLikeALAN` failed without the fix, for each IP version. The script passes.

## Given up: while that carrier has the best route into the site

It then still counts as a LAN, so its routes take packets unencrypted.

**Proof.** In one execution an interface gets the best route into the site and then the best default route, while another interface has a route to some peers. It is a carrier, and must get no cleartext.
In the other it is the link to the site's router, the remaining peers' routes are withdrawn as in bug 520, and it must get the site's packets. The addresses and routes are the same at all times.
Undoing the fix of bug 520 would close this case, but any one absent peer would then cut off such a site. A carrier that announces the site's own prefix to it is the rarer fault.

`TestCarrierThatAnnouncedTheSiteBeforeItsDefaultRouteIsAnUplink` has the expected failure.
