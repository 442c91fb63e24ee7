# Bug 671: six random seeds break a promise (traced)

**Found by** a developer (a model), in the 1,027 seeds from 900001 at 0f7adf4. `pathmesh-lab run random --simulate --seed N` repeats each at that commit.
Any change of timing hides such a seed without fixing its cause, so each cause has a test in `internal/gateway` instead.

| Seed | Violation | Cause | State |
|---|---|---|---|
| 900568, and one flow of 900827 | No decision after 3.5 and 4.1 s | A first flow waits for its default path from the earliest recovery among the ready paths. When that path's round trip expired, or it went down and recovered, the wait began again | Fixed: a recovery extends the wait only up to 2.9 s after the request. `TestShortOutageOfAlternativeDoesNotRestartTheWaitForTheDefaultPath` |
| 900572 | A failover after 3.3 s | A trunk failed during a relay's pause | Fixed as [bug 573](bug-573-failure-at-end-of-relay-pause.md) |
| 900337 | A refusal beside a relayed path | A long search took a metered tunnel to a relay for its first leg, although it had been idle for so long that no query used it. So it was neither tested nor asked | Fixed. `TestLongSearchKeepsAskingARelayBehindAMeteredTunnel` |
| 900530, 900536 | A later `default_path` entry | The site returned late in the flow's wait, and the preferred tunnel had a round trip of 1.5 or 2.1 s | Open as [bug 321](bug-321-slow-default-path.md), which has this form |
| The other flow of 900827 | A failover after 4.9 s | All relays were paused, both ends had restarted, and only the destination could open its NAT. One of its initiations arrived, after a queue of about 125 ms, and got no answer that arrived; no other did for 5.5 s. Congestion probably took them, which is not confirmed. Without loss, the same faults took at most 2.1 s in virtual time | Probably [bug 16](bug-16-late-failover.md): an alternative that loses every request |

A new seed, 910083, had a failover after 3.1 s. A fault took the destination's public uplink and its relays, and it waited 2.5 to 3.5 s for them before it opened its NAT to other sites.
It now does so as soon as its prober finds the tunnels to them down (`TestTargetOpensItsNATAsSoonAsItsRelaysAreDown`). That also explains seed 104034 of [the earlier deadline](failover-deadline.md#open).

Seed 856115 also broke `failover`, at 3e6907a, and was not traced.
