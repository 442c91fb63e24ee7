# One rule for the default order

**Problem.** P4 says that a flow to a destination without measurements "takes the first path in `default_path` order that P3's check shows alive". Until its answer arrives, a slow tunnel looks like
a dead one. The lab's `availability` check demanded a decision 3 s and four round trips after the request, so the wait was cut off 2.9 s after the request, and each seed that this broke had added
a case or an extension. `placeByDefaultOrder` had seven cases and four extensions of its deadline. Still, 7 of 600 random seeds broke P4, all of them at that cut-off, and bugs [321](bug-321-slow-default-path.md)
and [921](bug-921-late-relay-then-default-wait.md) showed that no wait satisfies both checks.

**Decision.** The checks have an order: the five promises, then the other promises, and `availability` last. It is no promise, and only keeps a gateway from passing by deciding nothing.

**The rule.** The check begins with the first answer on a permitted path. It passes over a tunnel once requests on it have been unanswered for 2.5 s, the longest round trip that P3 accepts.
If the tunnel's uplink or trunk was silent before, that time counts too, but the tunnel gets at least 0.75 s, in case it has just been repaired.

| Option | Result |
|---|---|
| Take the first tunnel that answers | Not built. The order would be that of the round trips, and the setting would have no effect |
| Cut off 2.9 s after the request | The earlier design: 7 of 600 seeds |
| Count from when the answered request left | Not built. It ends when that answer expires, so it needs no second one. But a slow first answer then leaves a preferred tunnel no time to open its NAT |
| Start again whenever a better path answers | Not built. Sixteen tunnels could hold a flow for 40 s |
| 2.5 s from the first answer, without the case of a silent link | Not built. Every first flow across a dead trunk would wait 2.5 s, which [bug 504](bug-504-wait-for-dead-uplink.md) and the main job forbid |
| **2.5 s from the first answer** | Six of the seven seeds pass. The seventh, 2000247, had a second cause |

In seed 2000247 the signals that open the preferred tunnel's NAT had backed off to 1.6 s, because no flow used it yet. A tunnel for which a flow waits now counts as used.

**Cost.** None if the destination answers at once: the wait was already 2.5 s from the first answer. If it answers late, the flow waits up to that much longer, within the 6.5 s of any placement.

**The checker** demanded more than that sentence in two ways, and `availability` forbade what P4 demands.

- It dated the check from when the chosen path began to deliver. Two tunnels that recover 2.4 s into the check would then need another 2.5 s. It now dates it from when any round trip to the destination could complete.
- It demanded a tunnel into a closed NAT at any round trip. After a whole check, it now does so up to 0.75 s, at which a signal and two round trips still fit.
- `availability` gives a flow that passes over a tunnel 2.5 s more.

Of the three expected failures of bug 321, one was fixed. The other two were redefined: their preferred tunnel recovers during the check and cannot answer before its end, so P3's check does not show it alive.

**What the checker still demands beyond the rule.** A long silent link that is repaired less than a round trip before the request, with a round trip over 0.75 s, counts as a violation. No seed has shown that.

## The wait for a silent site after a reboot

[Bug 920](bug-920-site-fails-at-reboot.md) was the same conflict with `service_affinity`. The wait was 200 ms shorter than the failover delay, and ended 2.8 s after the request even for a site that answered probes.
Now it lasts for the failover delay plus 1 s from the site's last sign of life, which covers a handshake or the interval between two probes. **Cost:** in the 35 s after a boot, the first tuples of a service with a silent site
wait 4 s instead of 2.8 s. `availability` allows for that wait, for a slow site's answer, and for a pause of the source.

A failover delay over 3 s is still cut to that ([bug 78](bug-78-crash-within-dwell.md)). There two sentences of `service_affinity` conflict: a new flow avoids a silent site, and an old one stays, and the two look the same.

## A binding counts as of its site's answer

The checker counts a binding for one round trip after its site stops, which the contract does not state. It implies it. Take an owner that has rebooted, a peer that answers that it holds a tuple on path X, and an edit that forbids X.
If the peer keeps running, P5 demands X, because an edit is no failure. If the peer stops just after answering, and "no longer holds it" meant the instant of the restoration, the flow would be new, and X forbidden.
The owner sees the same in both. The allowance was the round trip of the restored path; it is now that of the slowest path, because the answer may take any (seed 3000214).
