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

**Why the fix of bug 520 stays.** Both bugs need an uplink on a loopback address.

| | Bug 520 | This remainder |
|---|---|---|
| Set-up | The LAN has the best default route | Two carriers, one of which has the best default route |
| Trigger | Any one peer's route is withdrawn, as in every outage of a remote site | That carrier has the best route into the site, or leases an address of it, before its default route arrives |
| Harm | No packet reaches the site by any uplink, at every such site at once. Readiness reports it | Cleartext for that part of the site, and for other sites' prefixes that the carrier announces. Nothing reports it |
| Ends | When every peer's route is back | When the carrier withdraws that route or lease |
| Avoided by | Listing the LAN in `forwarder.cleartext_routes` | Filtering the site's prefixes from the carriers' routes |

The leak is the graver harm, but it needs a carrier's wrong route at one moment, while bug 520 follows from an ordinary fault elsewhere.
Nor would an undo end the leak: a backup carrier that leads to no peer has the same remainder ([bug 534](bug-534-backup-carrier-stays-a-lan.md)), and had it before that fix.

## Closed

The setting `lan` [replaced the inference](declared-guard.md). `TestOnlyTheSettingDecidesTheRoleBesideALoopbackPort` has both executions.
