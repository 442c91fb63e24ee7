# Bug 303: a restart loses a flow whose binding never arrived (given up)

**Found by** a tester of the routing core (a model) as a lead, and confirmed in virtual time.

**How it shows.** A flow is placed, its site is cut off before the binding arrives, and the owner restarts. The flow does not return, and its client gets `not_found` once that site answers.

**Cause.** The binding is the only copy of a flow outside its owner's memory.

**Why no fix is possible.** An isolated gateway must place flows on the default path (P4), and a failing disk must not stop routing. Such a flow then exists nowhere but in the process,
and the next one starts in the same state as if it had never been opened. Storing every unbound flow would narrow that case on a healthy disk, and was not tried.
Opening the tuple again gives a new flow.

**Test.** `TestFlowWhoseBindingWasLostOutlastsARestart` is the expected failure.
