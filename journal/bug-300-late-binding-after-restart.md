# Bug 300: bindings were later than P6 allows after a restart

**Found by** the lab's checker, in `random` seeds 300127 and 301116, and stated in the documents for lost packets and for very many flows.

**How it showed.** A site restarted during a partition, and got its bindings 3.7 s after the heal on a round trip of 2.4 s. P6 allows 3.4 s.

**Cause.** The restarted site waited for a packet of the owner. That packet, the initiation and the response take one and a half round trips, and a lost packet adds to that.

**Fix.** The summary (bug 78) lists the paths of the inbound bindings, and a restarted site starts those handshakes itself. It repeats them every 400 ms, for up to 320 s.
A hub with over 256 such paths waits 2.3 s, so that its budget of handshakes goes first to the owners that it hears. P6's second can start as late as 2 s after the restart.
`TestRestartedHubContactsEachOwnerThatItHasNotHeard` fails without that.

**Given up.** Both seeds still fail, as the first two cases.

| Case | Argument |
|---|---|
| An empty or old disk, on a round trip of over 1.4 s (300127), or about 0.9 s if a NAT must be opened first (520186) | The site must not accept a replayed binding, so a value of its new process has to reach the owner and return: one round trip. It learns whom to send that only from the owner's packet: half a round trip more. The proof does not cover a site that calls every site of the inventory on every path twice a second, metered ones included. That is affordable only in a small mesh: see below |
| Two NATs, a lost mapping and no relay (301116) | Each NAT admits only endpoints that its site has sent to, and neither site can learn the other's new endpoint without a third party. This does not cover a site that both reach and that is no relay; the inventory does not permit it to forward |
| Very many flows of one owner | A binding with a tuple takes about 15 bytes, so a full table needs 240 Mbit/s to arrive in a second. On a line that could carry them in time, the owner must first learn its rate, which takes round trips. See the attempts below |

**A lost disk in a small mesh.** "Try contacting every site of a small mesh after a start without a summary" met the limit on a direct path. But a first boot looks the same, so every site of a new mesh called every other,
on metered uplinks too. Six tests of the gateway then failed, among them a catch-up at 64 kbit/s that took over 90 s and a flow that had not returned to its preferred transport after a minute. Their causes were not traced, and some may be
effects of timing alone. It was reverted.

A narrower form is kept: in a mesh of up to 64 sites, a site without a summary that has no session 1.7 s after its start contacts every other. That covers its own outage
(`TestPeerThatLostItsSummaryInAnOutageIsBoundWithinSecondAndRoundTrip`), and not the owner's. **Cost:** those handshakes, for up to 320 s.

**Given up: the owner's outage.** "Try contacting every site on unmetered tunnels after a start without a summary" met the limit on a direct, unmetered path, and was reverted. The case behind two NATs still took 4.48 s of 3.22 s,
every first boot in a small mesh called every site, and `TestFlowWithoutSLALeavesLossyLineAtAnyStartTime` failed. That test also fails at other start times without the attempt, so the attempt has not been shown to break a promise.
For a metered path there is a proof. The site cannot tell a silent owner with a flow on that path from a silent site with none. The first needs a handshake in flight on it at all times,
and in the second an idle metered uplink may probe only its home relays.

**Failed attempt.** A window of 2,048 messages, in the commit "Try a window of 2,048 binding messages". Simulated, for 100,000 flows, a round trip of 320 ms and a buffer of 100 ms:

| Line | Window of 256 | Window of 2,048 |
|---|---|---|
| 200 Mbit/s | 2.3 s | Within the limit of 1.3 s |
| 50 Mbit/s | 2.0 s, no packet dropped | 2.1 s, 4,372 dropped |
| 10 Mbit/s | 4.7 s, 3,491 dropped | 9.5 s, 30,185 dropped |

It harms the lines that branches have, so it was reverted.

**Second fix.** The window starts at 256 and grows by 7 with each acknowledgement, until a message is late or lost. A second attempt, "Try keeping the grown window when a message is only late", still missed the limit on the slower lines, and dropped more:

| Line | Fixed window | Growing window | Kept when late |
|---|---|---|---|
| 200 Mbit/s | 2.32 s | 1.05 s | 1.05 s |
| 100 Mbit/s | 2.33 s | 1.71 s, 25 dropped | 1.43 s, 25 dropped |
| 50 Mbit/s | 2.02 s | 2.38 s, 255 dropped | 1.72 s, 1,186 dropped |
| 20 Mbit/s | 3.00 s, 529 dropped | 2.35 s, 349 dropped | 2.71 s, 1,769 dropped |
| 10 Mbit/s | 4.39 s, 2,824 dropped | 3.38 s, 1,559 dropped | 3.72 s, 2,380 dropped |

A million flows at 10 Gbit/s take 1.34 s instead of 19 s, in virtual time. `TestRestartedPeerGetsManyBindingsInTimeOnAFastLine` was an expected failure.

**Test.** `TestPeerThatRestartedInAnOutageIsBoundWithinSecondAndRoundTrip` and `TestPeerIsBoundInTimeAfterShortRestartAndLostPackets` fail without the handshakes, and
`TestPeerThatRestartedInAnOutageOfTheOwnerIsBoundWithinSecondAndRoundTrip` without their fast repetition. The expected failures are `TestPeerThatLostItsSummaryIsBoundWithinSecondAndRoundTrip`,
`TestPeerThatRestartedBehindAReboundNATIsBoundWithoutARelay` and `TestRestartedPeerGetsManyBindingsInTimeOnASlowLine`.

**Later.** The case of a rebooted site behind a NAT, with a round trip of 2.2 s and an outage of 45 s, passes at 31e2c612 and is now asserted. It also passed with ten outages from 44 to 46.7 s. Which change fixed it was not traced.
