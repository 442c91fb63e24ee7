# Bug 457: three random seeds break a promise (open, no time)

**Found by** a developer (a model), in about 290 fresh simulated seeds. None has been traced or shown on real processes. `pathmesh-lab run random --simulate --seed N` repeats each.

| Seed | Violation |
|---|---|
| 745509 | A failover through a relay that pauses for 0.2 s ends 30 ms late, after its site returned. It also fails at ce5ce90 |
| 745630 | A first flow takes a relayed path 3 s after its request, although the preferred tunnel was usable |
| 746044 | A first flow takes a later `default_path` entry 3.7 s after its request, although the preferred tunnel was usable |

The last two may be the remainder of [bug 321](bug-321-slow-default-path.md). `TestUntracedSeedsAreExpectedToViolateAPromise` is the expected failure.
