# Bug 457: three random seeds break a promise

**Found by** a developer (a model), in about 290 fresh simulated seeds. They were traced at 268be96, together with nine more. `pathmesh-lab run random --simulate --seed N` repeats each at that commit.

| Seed | Violation | Cause |
|---|---|---|
| 745630, 720149, 720540 | A flow that waited for its site's return passes over a default path with a round trip of 1.2 to 2.3 s | The remainder of [bug 321](bug-321-slow-default-path.md) |
| 720142 | A flow passes over a default path that recovered 0.1 s before its wait ended | The same |
| 746044 | A flow passes over a default path that has answered, and then became slow | [Bug 560](bug-560-default-path-that-became-slow.md) |
| 720148 | A flow passes over a default path that failed when it recovered | [Bug 561](bug-561-outage-taken-for-blackhole.md) |
| 720356 | A binding is late | [Bug 562](bug-562-binding-into-nat-without-relays.md) |
| 745509 | A failover through a relay that pauses for 0.2 s ends 30 ms late, after its site returned. It also fails at ce5ce90 | [Bug 570](bug-570-wait-for-slow-acknowledgement.md) |
| 720062 | A failover behind packets that were held for 5.4 s ends 19 ms late | [Bug 16](bug-16-late-failover.md#packets-that-were-held), and bug 570 |
| 720277 | A failover into a NAT without a relay ends 69 ms late | [Bug 571](bug-571-signal-on-dead-tunnel-without-relay.md), and bug 570 |
| 720101 | A path whose directions fail in turn is left over 0.3 s late | [Bug 572](bug-572-directions-fail-in-turn.md) |
| 720085 | A path that fails as its relay resumes is left 1.5 s late | [Bug 573](bug-573-failure-at-end-of-relay-pause.md) |

Any change of timing moves these seeds, so directed tests have replaced the one that ran them.
