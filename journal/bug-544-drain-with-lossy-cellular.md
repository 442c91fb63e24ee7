# Bug 544: flows with a loss limit never leave a drained uplink for lossy cellular

**Found by** a tester (a model), on real processes.

**Symptom.** A branch's cellular uplink lost 3% or more, and was measured. After a drain of its private line, 31 of 36 flows with a loss limit were still on that line 60 s later.

**Cause.** A drain used the comparisons of a breach. They reject, with no timeout, a target that has the loss of another path on its uplink, or the loss or jitter of the present path.

**Fix.** Those comparisons end 3 s after a drain began. Until then they still favor a clean target.

**Test.** `TestFlowLeavesADrainedUplinkForLossyCellular` failed without the fix.
