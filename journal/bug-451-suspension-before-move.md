# Bug 451: a flow was suspended briefly although a permitted path delivered

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** After two quick edits, three flows were suspended for 0.5 s before they moved.

**Cause.** They had moved just before the second edit, so their dwell time ended together with the 30 s after which a flow is suspended (bug 337).

**Fix.** Such a flow gets 3 s more. **Cost:** without a permitted path, it uses the forbidden one for that much longer.

**Test.** `TestFlowHasTimeToMoveBetweenItsDwellTimeAndItsSuspension` fails without the fix.
