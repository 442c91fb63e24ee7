# Bug 24: the wrong gateway of a pair kept the service or its address

**Found by** a tester of intermittent failures and a tester of the forwarder (models).

**Symptom.** keepalived's drain overtook its undrain. A master without BIRD's route answered 0 of 20 flows. The loss of a LAN port once cost 1.1 s.

**Cause.** keepalived does not order its notifications. Readiness ignored the services' routes. Linux announces carrier changes at most once a second.

**Fix.** 5ccd30b replaced the notifications with `virtual_address`. A gateway with that address is now not ready if it lacks a route of the service while another site is
healthy. Without that condition, a dead router would take the address from both.

For the carrier, a first fix read the interface every 50 ms, which makes a recent kernel announce a pending change. That depended on the kernel, and missed a port below a bridge, bond or VLAN.
Now the gateway does not need the announcement. It polls `IFF_LOWER_UP`, which the kernel computes at each read, on the interface and the ports below it, and reads its routes again
when one changes. It then withdraws the service. The backup's keepalived takes the address when the advertisements stop, whatever the master's kernel says.
The return of a carrier still waits for the announcement, so up to a second on an older kernel.

**Tests.** `TestMasterWithoutARouteIsNotReadyWhileTheBackupHasIt` and `TestCarrierChangeShowsWithoutDelay` failed without the fix. The second reads only by a dump, which ends the delay
on no kernel. It ran on Linux 7.3 alone, with a bridge and a macvlan. `TestServiceFollowsItsVirtualAddress` covers the order. The tester's script predates `virtual_address`, so I ran a copy with that setting.
