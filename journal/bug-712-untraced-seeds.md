# Bug 712: six random seeds break a promise

**Found by** `pathmesh-lab run random --simulate` with 399 seeds from 930001, at `76ca621d`. That is 1.5%, where `ea1317e` had 6 of 1,027 other seeds.
Both builds ran 198 of these seeds: `ea1317e` failed 2 of them, and this build 4. So the rate may have risen with the [failure deadline](one-failure-deadline.md) and the [bounded search](bounded-search.md).

| Seed | Promise | What the history shows |
|---|---|---|
| 930090, 930159, 930369 | P4 | A first flow waited 3.7 s or more, and then took a later `default_path` entry although the preferred one was alive. It resembles [bug 321](bug-321-slow-default-path.md). Look first at `466c647a`, which bounds that wait |
| 930104 | P5 | Both ends were killed 90 ms after a move that the peer had not received. The owner restored the earlier path, and moved again 3.5 s later. It resembles bug 91's crash during a move |
| 930132 | `failover` | A flow stayed on a path that delivered nothing for 3.7 s, around a restart of half of the sites. This seed also fails at `ea1317e` |
| 930393 | `failover` | A flow stayed on a dead relayed path while a direct one delivered for 4.3 s |

**Traced, after the switch to [path groups](path-groups.md).** The P4 seeds are [bug 321](bug-321-slow-default-path.md): the site returns after the flow has waited 2.9 s, and the first tunnel to answer took it.
It now waits 150 ms for a preferred one, which fixed 930090, 930369 and 930040. In 930159 and 930013 the preferred tunnel answers later still. The restoration of 930104 no longer exists.
930393 and 930132 pass as the test ran them, without random routes. With those, 930132 failed by an error of the checker. After two rebinds, the history only bounds the gap in a tunnel's deliveries by 2.5 s, and `failover` took that bound for the gap. The gateway had a round trip 2.0 s after the first rebind.
At `ecf839f8`, 2 of 60 new seeds from 932001 failed: one by an error of the checker, since fixed, and 932047 by bug 321. Seed 810240 is [bug 802](bug-802-restored-on-a-dead-path.md).

**Test.** 930090, 930104 and 930393 are regression seeds. The expected failure passed or failed with any change of timing, so it was deleted.
