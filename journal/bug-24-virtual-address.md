# Bug 24: the wrong gateway of a pair kept the service or its address

**Found by** a tester of intermittent failures and a tester of the forwarder (models).

**Symptom.** keepalived's drain overtook its undrain. A master without BIRD's route answered 0 of 20 flows. The loss of a LAN port once cost 1.1 s.

**Cause.** keepalived does not order its notifications. Readiness ignored the services' routes. Linux announces carrier changes at most once a second.

**Fix.** 5ccd30b replaced the notifications with `virtual_address`. A gateway with that address is now not ready if it lacks a route of the service while another site is
healthy. Without that condition, a dead router would take the address from both. It also reads its interface every 50 ms, which makes the kernel announce a pending
change, to keepalived too. I saw that on Linux 7.3; from memory, kernels before 6.8 do not, and keep the delay.

**Tests.** `TestMasterWithoutARouteIsNotReadyWhileTheBackupHasIt` and `TestCarrierChangeShowsWithoutDelay` failed without the fix. `TestServiceFollowsItsVirtualAddress`
covers the order. The tester's script predates `virtual_address`, so I ran a copy with that setting.
