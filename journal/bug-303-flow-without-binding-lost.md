# Bug 303: a restart lost a flow whose binding never arrived

**Found by** a tester of the routing core (a model) as a lead, and confirmed in virtual time.

**How it showed.** A flow was placed, its site was cut off before the binding arrived, and the owner restarted. The flow did not return.

**Cause.** The binding was the only copy of a flow outside its owner's memory.

**Fix.** The summary in the runtime directory holds the restore records of up to 4,096 flows whose first binding is overdue. Once their site has returned its own records, the owner restores
the others through the guard. That costs a write every 290 ms while such flows exist.

**Given up: a lost or stalled disk.** An isolated gateway must place flows on the default path (P4), and a failing disk must not stop routing. Such a flow then exists nowhere but in the process,
and the next one starts in the same state as if it had never been opened.

**Open, no time:** a reboot, a restart within 0.7 s of the placement, and flows beyond that number. Opening the tuple again gives a new flow.

**Test.** `TestFlowWhoseBindingWasLostOutlastsARestart` was an expected failure before the fix. `TestFlowWhoseBindingWasLostOutlastsALostDiskOrAReboot` is the expected failure now.
