# Bug 482: the revert probe blocks the fallback to a former endpoint

**Found by** a tester of the recent fixes (a model).

**Symptom.** A replica whose new addresses disappeared while their edit awaited confirmation stayed cut off.

**Cause.** The probe of bug 254 held the former endpoint, so the uplink could not bind it.

**Fix.** An uplink that cannot bind its endpoint closes its probe before it tries the former ones.

**Test.** `TestUplinkFallsBackToEndpointOfItsRevertProbe` fails without the fix.
