# Bug 671: six random seeds break a promise (open, no time)

**Found by** a developer (a model), in the 1,027 seeds from 900001 at 0f7adf4. None has been traced or shown on real processes. `pathmesh-lab run random --simulate --seed N` repeats each.

| Seed | Violation |
|---|---|
| 900530, 900536 | A first flow takes a later `default_path` entry about 3 s after its request. That looks like [bug 321](bug-321-slow-default-path.md) |
| 900337 | A flow is refused, although a relayed path from cellular had delivered for 4.5 s |
| 900568 | A flow has no decision after 3.5 s, although a relayed path delivered |
| 900572 | A flow stays on a dead relayed path, although a tunnel to a cellular uplink had delivered for 3.3 s |
| 900827 | A flow stays on a dead path for 4.9 s, and another has no decision after 4.1 s |

Seed 856115 also broke `failover`, at 3e6907a, and was not traced.

**Test.** `TestUntracedSeedsAreExpectedToViolateAPromise` is the expected failure.
